// Times a new till, in Node or in a page. `fetch` is replaced by an archive that has these pages and no payment of the shop's own.

import { type Journal, Network, Till } from "@tallyline/sdk";

export interface Backlog {
  networkFile: string;
  account: string;
  requestSecret: string;
  sales: number;
}

export async function timeBacklog(backlog: Backlog, pages: Uint8Array, journal?: Journal): Promise<number> {
  const { networkFile, account, requestSecret, sales } = backlog;
  globalThis.fetch = async (url, init) => {
    const start = (stream: ReadableStreamDefaultController) => {
      stream.enqueue(pages);
      init?.signal?.addEventListener("abort", () => stream.error());
    };
    if (String(url).includes("/receipts?")) return new Response(new ReadableStream({ start }));
    const nothing = { payments: [], next: null, fresh: true, caught_up_to: Date.now() * 1000 };
    return String(url).includes("/payments?") ? Response.json(nothing) : new Response(null, { status: 502 });
  };
  const [network, began] = [Network.fromToml(networkFile), performance.now()];
  journal ??= { read: async () => [], append: async () => {}, close: async () => {} };
  const till = await Till.open({
    network,
    account,
    requestSecret,
    journal,
    archives: ["http://archive.invalid"],
  });
  for (let at = 0; at < sales; at++) {
    const { disposition, returned, payment } = await till.next();
    if (disposition !== "paid" || returned !== 0n || payment.terms.offset !== BigInt(at))
      throw new Error(`sale ${at} is ${disposition}, and ${returned} has gone back`);
  }
  const ms = performance.now() - began;
  await till.close();
  return ms;
}
