import { once } from "node:events";
import { createServer, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { decode, encode } from "../src/protocol/codec.js";
import { Certificates, Page, type Parcel, Placed } from "../src/protocol/parcel.js";
import { Proof } from "../src/protocol/proof.js";
import { bundleRoot } from "../src/protocol/vote.js";

/** A server that answers as it is told until the test ends. It is given each body with a character for each byte. Returns its URL. */
export async function liar(t: TestContext, answer: (response: ServerResponse, body: string) => unknown) {
  const server = createServer((request, response) =>
    buffer(request).then(
      // On a busy machine a wallet may measure its line at any moment, which is no part of a test's story.
      (body) => (request.url === "/ready" ? response.end() : answer(response, body.toString("latin1"))),
      () => {},
    ),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** Whether a request carries a payment, whose body is no JSON. A wallet that is late sends that to an archive too. */
export const isPayment = (response: ServerResponse) =>
  response.req.url?.startsWith("/v1/payments?attempt") ?? false;

export const says = (status: number, body: unknown) => (response: ServerResponse) =>
  response.writeHead(status).end(body instanceof Uint8Array ? body : JSON.stringify(body));

/** What an archive says that has heard of nothing. */
export const EMPTY = { payments: [], next: null, proofs: [], to: "0", more: false, fresh: true };

/** The parcel that says what a gateway's receipt does. */
export function parcelOf({ id, proof }: { id: string; proof: Uint8Array }): Parcel {
  const content = decode(Proof, proof.subarray(36));
  if (content.kind !== "receipt") throw new Error("expected a plain receipt");
  const { payment, parts } = content.receipt;
  const certificates = parts.map(({ place, votes }) => ({ bundle: bundleRoot(id, place), votes }));
  const places = parts.map(({ place }, certificate) => ({ certificate, place }));
  return {
    certificates: encode(Certificates, certificates),
    payments: [encode(Placed, { payment, places })],
  };
}

/** A page as it travels. */
export function frame(page: Partial<Page>): Buffer {
  const encoded = encode(Page, { parcels: [], ids: [], cursor: "x", more: false, gap: false, ...page });
  const length = Buffer.alloc(4);
  length.writeUInt32BE(encoded.length);
  return Buffer.concat([length, encoded]);
}

/** One page for each parcel. */
export const pages = (parcels: Parcel[]): Buffer =>
  Buffer.concat(parcels.map((parcel) => frame({ parcels: [parcel] })));
