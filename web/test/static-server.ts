import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer, type Server } from "node:http";
import { extname, join } from "node:path";

const TYPES: Record<string, string> = { ".html": "text/html", ".css": "text/css", ".js": "text/javascript" };

/** Serves directory with no compression, and no header but the types that every web server knows. */
export async function serveDirectory(directory: string, port: number): Promise<Server> {
  const server = createServer((request, response) => {
    const path = decodeURIComponent(new URL(request.url ?? "", "http://host").pathname).replace(/\/$/, "/index.html");
    readFile(join(directory, path)).then(
      (data) => response.setHeader("Content-Type", TYPES[extname(path)] ?? "application/octet-stream").end(data),
      () => response.writeHead(404).end("not found"),
    );
  });
  await once(server.listen(port), "listening");
  return server;
}
