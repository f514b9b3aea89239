import { once } from "node:events";
import { createServer, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import type { TestContext } from "node:test";

/** A server that answers as it is told until the test ends. It is given each body with a character for each byte. Returns its URL. */
export async function liar(t: TestContext, answer: (response: ServerResponse, body: string) => unknown) {
  const server = createServer((request, response) =>
    buffer(request).then(
      (body) => answer(response, body.toString("latin1")),
      () => {},
    ),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

export const says = (status: number, body: unknown) => (response: ServerResponse) =>
  response.writeHead(status).end(body instanceof Uint8Array ? body : JSON.stringify(body));

/** What an archive says that has heard of nothing. */
export const EMPTY = { payments: [], next: null, proofs: [], to: "0", more: false };
