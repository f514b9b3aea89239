// The archives' signed notice that they hear no quorum (protocol §9). It changes only when a wallet sends its copies.

import { type Decoded, hash, list, signature, struct, u64 } from "./codec.js";
import type { Network } from "./network.js";
import { least } from "./range.js";
import { digest, signatureHolds } from "./signature.js";

const BoundTime = struct({ network: hash, at: u64 });

export const OutageNotice = list(struct({ at: u64, archive: hash, signature }));
export type OutageNotice = Decoded<typeof OutageNotice>;

/** The time before which the outage had not ended, if the notice has a majority of the listed archives, each once, and every word holds. */
export function outageLastedUntil(network: Network, notice: OutageNotice): bigint | undefined {
  const listed = network.archives.map(({ link_key }) => link_key.toLowerCase());
  const signers = new Set(notice.map(({ archive }) => archive).filter((it) => listed.includes(it)));
  if (signers.size < notice.length || 2 * signers.size <= listed.length) return undefined;
  const holds = ({ at, archive, signature }: OutageNotice[number]) =>
    signatureHolds(
      archive,
      "tl/outage",
      digest("tl/outage", BoundTime, { network: network.id, at }),
      signature,
    );
  return notice.every(holds) ? notice.map(({ at }) => at).reduce(least) : undefined;
}
