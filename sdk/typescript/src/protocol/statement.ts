// A settlement's statement (docs/auditing.md), as far as its file alone can be checked.

import { hexToBytes } from "@noble/hashes/utils.js";
import { ensure, TallylineError } from "../error.js";
import {
  bytes,
  type Codec,
  type Decoded,
  hash,
  leb128,
  list,
  mapped,
  optional,
  signature,
  struct,
  u16,
  u32,
  u64,
} from "./codec.js";
import { indexOf } from "./keyring.js";
import { Endorsement } from "./receipt.js";
import { digest } from "./signature.js";
import { Seal } from "./vote.js";

const zigzag: Codec<bigint> = mapped(
  leb128,
  (raw) => (raw & 1n ? ~(raw >> 1n) : raw >> 1n),
  (value) => (value < 0n ? ~(value << 1n) : value << 1n),
);
const LostBody = struct({ validator: u32, sequence: u64, timestamp: u64, bundle: hash, ids: list(hash) });
const Cut = struct({
  network: hash,
  heads: list(optional(Seal)),
  losses: list(struct({ lost: LostBody, signature })),
  holes: list(struct({ before: optional(Seal), after: Seal })),
});
const figures = {
  number: u32,
  previous: optional(hash),
  payments: u64,
  paymentsDigest: hash,
  positions: list(struct({ bank: u16, paid: leb128, received: leb128, net: zigzag })),
};
const Contents = struct({ ...figures, cut: Cut, receipts: list(Endorsement) });
const HashedToCutOff = struct({ kind: bytes, ...figures, network: hash, until: u64 });
const Hashed = struct({ kind: bytes, contents: Contents });

/** What each bank owes, over the payments that no earlier statement holds. */
export type Statement = Decoded<typeof Contents> & { hash: string; until?: bigint };

/**
 * Reads a file of `tallyline settle`, and checks its hash and its sums. Nobody signs a statement, so whoever edits one can mend both:
 * compare the hash with one that you trust.
 */
export function readStatement(text: string): Statement {
  let statement: Statement;
  let hashes: string[];
  try {
    // A number may have more digits than JavaScript's hold, so each becomes a marked string first.
    statement = JSON.parse(
      text.replace(/"[^"]*"|(-?\d+)/g, (all, digits) => (digits ? `"#${digits}"` : all)),
      revive,
    );
    hashes = hashesOf(statement);
  } catch {
    throw new TallylineError("malformed", "it is not a statement");
  }
  ensure(hashes.includes(statement.hash), "changed_statement", "its hash is not that of its contents");
  const isNet = statement.positions.every(({ paid, received, net }) => net === received - paid);
  const sum = statement.positions.reduce((sum, { net }) => sum + net, 0n);
  ensure(isNet && sum === 0n, "changed_statement", "its positions do not add up");
  return statement;
}

/** The hashes that it may have. */
function hashesOf(statement: Statement): string[] {
  const { until, cut } = statement;
  const kind = new TextEncoder().encode(until === undefined ? "statement" : "cut-off");
  if (until !== undefined)
    return [digest("tl/statement", HashedToCutOff, { ...statement, kind, network: cut.network, until })];
  // In format 1 the hash covered the cut's signatures too.
  return [unsigned(cut), cut].map((cut) =>
    digest("tl/statement", Hashed, { kind, contents: { ...statement, cut } }),
  );
}

function unsigned({ network, heads, losses, holes }: Decoded<typeof Cut>): Decoded<typeof Cut> {
  const blank = "00".repeat(64);
  const termless = <T extends { validator: number }>(it: T): T => ({
    ...it,
    validator: indexOf(it.validator),
  });
  const seal = ({ header }: Seal): Seal => ({ header: termless(header), signature: blank });
  return {
    network,
    heads: heads.map((head) => head && seal(head)),
    losses: losses.map(({ lost }) => ({ lost: termless(lost), signature: blank })),
    holes: holes.map(({ before, after }) => ({ before: before && seal(before), after: seal(after) })),
  };
}

const SMALL_NUMBERS = new Set(["number", "bank", "validator", "term", "round", "index", "count"]);

/** Gives one value of the file, whose parts have been here already, the form that its codec takes. */
function revive(key: string, value: unknown): unknown {
  if (typeof value === "string") {
    if (value.startsWith("#")) return (SMALL_NUMBERS.has(key) ? Number : BigInt)(value.slice(1));
    if (key === "format") return value === "one" ? 1 : 2;
    return key === "reference" ? hexToBytes(value) : value;
  }
  if (Array.isArray(value)) {
    if (key === "network") return value.map((byte) => byte.toString(16).padStart(2, "0")).join("");
    if (key === "first_yes") return value.map(([position, time]) => ({ position: Number(position), time }));
    return key === "exclusions" || key === "noes" ? Uint8Array.from(value, Number) : value;
  }
  if (typeof value !== "object" || value === null) return value;
  if (key === "proof") {
    const [kind = "", rest] = Object.entries(value)[0] ?? [];
    return { kind: kind.toLowerCase(), ...(typeof rest === "string" ? { signature: rest } : rest) };
  }
  const camel = (name: string) => name.replace(/_(.)/g, (_, letter) => letter.toUpperCase());
  const fields = Object.fromEntries(Object.entries(value).map(([name, field]) => [camel(name), field]));
  if ("validator" in fields) fields.validator += 65_536 * (fields.term ?? 0);
  return key === "cut" ? { losses: [], holes: [], ...fields } : fields;
}
