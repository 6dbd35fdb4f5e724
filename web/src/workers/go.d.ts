/** The runtime support of the Go toolchain, which defines the class Go. */
declare module "wasm_exec" {}

declare class Go {
  importObject: WebAssembly.Imports;
  /** Resolves when the program exits. */
  run(instance: WebAssembly.Instance): Promise<void>;
}
