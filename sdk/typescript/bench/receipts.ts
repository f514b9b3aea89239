// Times `checkProof`, in Node or in a page. Each receipt is checked once, so nothing is remembered of it.

import { checkProof, Network } from "@tallyline/sdk";

export async function timeReceipts(networkFile: string, receipts: string[]): Promise<string> {
  const [network, times] = [Network.fromToml(networkFile), [] as number[]];
  for (const receipt of receipts.map((it) =>
    Uint8Array.from(it.match(/../g) ?? [], (byte) => Number.parseInt(byte, 16)),
  )) {
    const began = performance.now();
    if ((await checkProof(network, receipt)).verdict !== "confirmed") throw new Error("it is no receipt");
    times.push(performance.now() - began);
  }
  const [first = 0, ...rest] = times;
  rest.sort((a, b) => a - b);
  return `the first receipt ${first.toFixed(1)} ms; then median ${rest[rest.length >> 1]?.toFixed(1)}, worst ${rest.at(-1)?.toFixed(1)}`;
}
