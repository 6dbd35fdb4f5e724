// A network of real node processes. It changes the routes and the firewall, so it needs a network namespace of its own.

import assert from "node:assert/strict";
import { type ChildProcess, execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, openSync, rmSync, writeFileSync } from "node:fs";
import { networkInterfaces, tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { promisify } from "node:util";
import { waitUntil } from "./wait.js";

const NODE_COUNT = 20;
/** Six of them accept carriers, and a test stops at most four. */
const BOOTSTRAP_COUNT = 10;
/** The source of every socket that is not bound to a node's address. */
export const READER_ADDRESS = "198.18.0.1";
const PUBLIC_PREFIX = "198.18.1.";
const PRIVATE_PREFIX = "10.1.1.";
const ROUTER_PREFIX = "198.18.2.";

const binary = process.env.LUMEN_BINARY ?? assert.fail("LUMEN_BINARY is not set; run .ci/browser");
/** Without it, all nodes run this tree's build. */
export const previousBinary = process.env.LUMEN_PREVIOUS_BINARY;

export interface Node {
  id: string;
  isPrevious: boolean;
  isBehindNAT: boolean;
  address: string;
  dataDirectory: string;
  process?: ChildProcess;
}

interface Status {
  joined: boolean;
  caught_up: boolean;
  reachability: string;
  relay_count: number;
}

export interface Upload {
  cid: string;
  chunks: { receipts: { node_id: string }[] }[];
}

function runScript(script: string): void {
  execFileSync("sh", ["-ec", script]);
}

/** Each private address is behind a NAT that picks a random port for each destination, and drops what it has not asked for. */
function createInterfaces(): void {
  assert.deepEqual(Object.keys(networkInterfaces()), [], "expected a new network namespace; run .ci/browser");
  const translations = Array.from({ length: NODE_COUNT }, (_, index) => index + 1).map(
    (host) => `ip saddr ${PRIVATE_PREFIX}${host} snat to ${ROUTER_PREFIX}${host} fully-random;`,
  );
  runScript(`
    ip link set lo up
    ip link add reader type veth peer name void
    ip address add ${READER_ADDRESS}/24 dev reader
    ip link set reader up
    ip link set void up
    ip route add default dev reader
    for prefix in ${PUBLIC_PREFIX} ${PRIVATE_PREFIX} ${ROUTER_PREFIX}; do ip route add local "$prefix"0/24 dev lo src ${READER_ADDRESS}; done
    nft 'table ip test {
      chain translate { type nat hook postrouting priority srcnat; ${translations.join(" ")} }
      chain unsolicited { type filter hook input priority filter; ip daddr { ${PRIVATE_PREFIX}0/24, ${ROUTER_PREFIX}0/24 } ct state new drop; }
      chain reader { type filter hook input priority filter; }
    }'`);
}

export class Network {
  readonly directory = mkdtempSync(join(tmpdir(), "lumen-browser-"));
  readonly nodes: Node[] = [];
  readonly #environment = {
    HOME: this.directory,
    GOMAXPROCS: "2",
    LUMEN_NETWORK: join(this.directory, "network.toml"),
    LUMEN_PUBLISHER_KEY: join(this.directory, "moderator.key"),
  };

  /** 40% of the nodes run the previous release, and 30% are behind strict NAT. */
  async start(): Promise<void> {
    createInterfaces();
    await this.run("network", "create", "--dir", this.directory);
    const rootKey = join(this.directory, "root.key");
    await this.run("publisher", "issue", "library", "--moderator", "--root-key", rootKey, "-o", this.#environment.LUMEN_PUBLISHER_KEY);
    for (let index = 0; index < NODE_COUNT; index++) {
      const isBehindNAT = index >= 0.7 * NODE_COUNT;
      const address = `${isBehindNAT ? PRIVATE_PREFIX : PUBLIC_PREFIX}${index + 1}:4747`;
      const dataDirectory = join(this.directory, `node${index}`);
      const identity = await this.run<{ id: string; bootstrap_peer: string }>("id", "--data-dir", dataDirectory, "--advertise", address);
      this.nodes.push({ id: identity.id, isPrevious: !!previousBinary && index % 5 >= 3, isBehindNAT, address, dataDirectory });
      if (index < BOOTSTRAP_COUNT) {
        await this.run("network", "add-peer", identity.bootstrap_peer);
      }
    }
    // The catalog of a new network needs voters of this release.
    await this.startNodes(
      this.nodes.filter((node) => !node.isPrevious),
      "--founder",
    );
    await this.startNodes(this.nodes.filter((node) => node.isPrevious));
  }

  async startNodes(nodes: Node[], ...flags: string[]): Promise<void> {
    for (const node of nodes) {
      const log = openSync(`${node.dataDirectory}.log`, "a");
      const nodeFlags = ["--data-dir", node.dataDirectory, "--listen", node.address, "--no-port-mapping", "--cache-size=0", ...flags];
      const advertisement = node.isBehindNAT ? [] : ["--advertise", node.address];
      const path = (node.isPrevious && previousBinary) || binary;
      node.process = spawn(path, ["node", ...nodeFlags, ...advertisement], { env: this.#environment, stdio: ["ignore", log, log] });
    }
    for (const node of nodes) {
      await waitUntil(`the node at ${node.address} is ready`, async () => {
        const status = await this.run<Status>("status", "--data-dir", node.dataDirectory);
        return status.joined && (status.caught_up || node.isPrevious) && status.relay_count > 0 === node.isBehindNAT;
      });
    }
  }

  async killNodes(nodes: Node[]): Promise<void> {
    const running = nodes.flatMap((node) => (node.process?.kill("SIGKILL") ? [node.process] : []));
    await Promise.all(running.map((child) => once(child, "exit")));
  }

  async stop(): Promise<void> {
    await this.killNodes(this.nodes);
    rmSync(this.directory, { recursive: true });
  }

  /** Runs a lumen command, and returns its JSON result. */
  async run<Result>(...commandArguments: string[]): Promise<Result> {
    const { stdout } = await promisify(execFile)(binary, ["--json", ...commandArguments], { env: this.#environment, maxBuffer: 1 << 28 });
    return JSON.parse(stdout);
  }

  spawn(...commandArguments: string[]): ChildProcess {
    return spawn(binary, commandArguments, { env: this.#environment, stdio: "ignore" });
  }

  /** The keys of contents are paths. */
  writeTree(contents: Record<string, string | Uint8Array>): string {
    const root = mkdtempSync(join(this.directory, "tree"));
    for (const [path, data] of Object.entries(contents)) {
      mkdirSync(dirname(join(root, path)), { recursive: true });
      writeFileSync(join(root, path), data);
    }
    return root;
  }

  putTree(contents: Record<string, string | Uint8Array>, ...flags: string[]): Promise<Upload> {
    return this.run("put", this.writeTree(contents), ...flags);
  }

  putFile(data: string | Uint8Array, ...flags: string[]): Promise<Upload> {
    return this.run("put", join(this.writeTree({ file: data }), "file"), ...flags);
  }

  /** Drops the packets from the nodes to the reader that match an nftables expression. Without one, it drops none. */
  dropPackets(expression?: string): void {
    const rule = `add rule ip test reader ip saddr ${PUBLIC_PREFIX}0/24 ip daddr ${READER_ADDRESS} ${expression} drop`;
    runScript(`nft 'flush chain ip test reader; ${expression === undefined ? "" : rule}'`);
  }
}
