// Ballots (protocol §6): what a validator says, in one round, of each payment of a bundle.

import { ensure } from "../error.js";
import { bytes, type Codec, type Decoded, limited, list, struct, u16, u32, u64 } from "./codec.js";

const MAX_BUNDLE_PAYMENTS = 1024;
const MAX_DATES = 128;
const BAD_BITMAP = "a bitmap is too long, or ends in a zero byte";

const isBitmap = (bitmap: Uint8Array) => bitmap.length <= MAX_BUNDLE_PAYMENTS / 8 && bitmap.at(-1) !== 0;
const has = (bitmap: Uint8Array, index: number) => (((bitmap[index >> 3] ?? 0) >> (index & 7)) & 1) === 1;
const positions = limited(bytes, isBitmap, BAD_BITMAP);

const LongForm = struct({
  round: u32,
  exclusions: positions,
  noes: positions,
  firstYes: list(struct({ position: u16, time: u64 })),
});
/** `exclusions` are all the positions that get no yes, and `noes` are those of them that get a no. */
export type Ballot = Decoded<typeof LongForm>;

const isPlain = ({ round, noes }: Ballot) => round === 0 && noes.length === 0;

/** A yes of round 0 for every payment, which nearly every ballot is. They all share this one. */
export const WHOLE_YES: Ballot = {
  round: 0,
  exclusions: new Uint8Array(),
  noes: new Uint8Array(),
  firstYes: [],
};
for (const part of [WHOLE_YES, ...Object.values(WHOLE_YES)]) Object.freeze(part);
export const isWholeYes = (ballot: Ballot): boolean => isPlain(ballot) && ballot.exclusions.length === 0;

/** Round 0 with no noes is its bare exclusions. Any other follows a bitmap of one zero byte, which no exclusions can be. */
export const Ballot: Codec<Ballot> = {
  write(ballot, out) {
    bytes.write(isPlain(ballot) ? ballot.exclusions : Uint8Array.of(0), out);
    if (!isPlain(ballot)) LongForm.write(ballot, out);
  },
  read(input) {
    const first = bytes.read(input);
    if (first.length === 0) return WHOLE_YES;
    if (isBitmap(first)) return { ...WHOLE_YES, exclusions: first };
    ensure(first.length === 1, "malformed", BAD_BITMAP);
    const ballot = LongForm.read(input);
    const { round, exclusions, noes, firstYes } = ballot;
    ensure(!isPlain(ballot), "malformed", "a plain ballot has the short form");
    const isConsistent = noes.every((byte, at) => (byte & ~(exclusions[at] ?? 0)) === 0);
    ensure(isConsistent, "malformed", "a position has both a yes and a no");
    const isInOrder = firstYes.every(
      ({ position }, at) => round > 0 && position < (firstYes[at + 1]?.position ?? MAX_BUNDLE_PAYMENTS),
    );
    ensure(isInOrder, "malformed", "only a later round dates its yeses, at ascending positions of a bundle");
    ensure(firstYes.length <= MAX_DATES, "malformed", `a ballot has at most ${MAX_DATES} dates`);
    return ballot;
  },
};

export function choiceAt({ exclusions, noes }: Ballot, index: number): "yes" | "no" | undefined {
  if (!has(exclusions, index)) return "yes";
  return has(noes, index) ? "no" : undefined;
}

/** When the validator first voted yes for the payment, if that is not the time of this ballot's seal. */
export function firstYesAt({ firstYes }: Ballot, index: number): bigint | undefined {
  return firstYes.findLast(({ position }) => position <= index)?.time;
}
