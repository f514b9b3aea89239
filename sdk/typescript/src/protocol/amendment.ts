// Amendments (protocol §3): a quorum of validators changes a bank, a node, a key or the holder of a seat.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { ensure } from "../error.js";
import {
  bool,
  bytes,
  constant,
  type Decoded,
  followedBy,
  type Hex,
  hash,
  list,
  mapped,
  optional,
  signature,
  struct,
  u16,
  u32,
  u64,
} from "./codec.js";
import { indexOf, type Keyring, termOf } from "./keyring.js";
import { digest, isWeak, signatureHolds } from "./signature.js";

/** Every bank's index is below this. */
export const MAX_BANKS = 16_384;

const ROLES = ["gateway", "archive", "delivery", "auditor"] as const;

/** An amendment has just one of these. */
interface Subject {
  bank?: number;
  bank_key?: { bank: number; term: number; replaces: number; old_until: number };
  /** With an `address` it is a handover: the keys are those of a new operator, who has the amendment's name. */
  validator_key?: { validator: number; term: number; link_key: Hex; address?: string | null };
  retirement?: { validator: number; term: number; from: number };
  node?: { role: (typeof ROLES)[number]; address?: string | null };
  /** What the bank's customers may pay to other banks in an hour, if that has a limit. */
  outflow?: { bank: number; an_hour?: number | null };
}

/** What a member is, from this version on. */
export interface Amendment extends Subject {
  network: Hex;
  version: number;
  suspended: boolean;
  key: Hex;
  name: string;
  http?: string | null;
}

export interface SignedAmendment {
  amendment: Amendment;
  signatures: { validator: number; term?: number; signature: Hex }[];
}

/** What an amendment is checked against. */
interface Signers {
  id: Hex;
  quorum: { size: number };
  keys: Keyring;
  findBank(index: number): { key: Hex } | undefined;
}

const text = mapped(bytes, (raw) => new TextDecoder("utf-8", { ignoreBOM: true }).decode(raw), utf8ToBytes);
const time = mapped(u64, Number, BigInt);
const SUBJECTS = ["bank", "bank_key", "validator_key", "retirement", "node"] as const;
const HANDOVER = 5;
/** What follows the tag and the index, for each of those and then for a handover. */
const DETAILS = [
  constant<unknown>(null),
  struct({ term: u16, replaces: u16, old_until: time }),
  struct({ term: u16, link_key: hash }),
  struct({ term: u16, from: time }),
  struct({ role: u16, address: optional(text) }),
  struct({ term: u16, link_key: hash, address: text }),
];

const OUTFLOW = 6;
const OutflowDetails = optional(mapped(u64, Number, BigInt));

const Signed = followedBy(struct({ network: hash, subject: u32 }), ({ subject }) => {
  const tag = subject >>> 16;
  const details = (tag === OUTFLOW ? OutflowDetails : DETAILS[tag]) as
    | ReturnType<typeof constant<unknown>>
    | undefined;
  ensure(details, "malformed", "no amendment has such a subject");
  return struct({ details, version: u32, suspended: bool, key: hash, name: text, http: optional(text) });
});

/** As evidence carries it. */
export const Carried = struct({ amendment: Signed, signatures: list(struct({ validator: u32, signature })) });

/** The encoding of an amendment in evidence, which rests only on amendments about a bank. Any other comes out malformed. */
export function fromCarried({ amendment, signatures }: Decoded<typeof Carried>): SignedAmendment {
  return {
    amendment: { ...amendment, bank: amendment.subject },
    signatures: signatures.map((it) => ({
      ...it,
      validator: indexOf(it.validator),
      term: termOf(it.validator),
    })),
  };
}

/** What an amendment is filed under. Of those with one topic, only the highest version counts. */
export function topicOf({ bank, bank_key, validator_key, retirement, outflow, key }: Amendment): string {
  if (outflow) return `outflow-${outflow.bank}`;
  if (bank_key) return `bankkey-${bank_key.bank}-${bank_key.term}`;
  if (validator_key) return `key-${validator_key.validator}-${validator_key.term}`;
  if (retirement) return `retirement-${retirement.validator}-${retirement.term}`;
  return bank === undefined ? `node-${key}` : String(bank);
}

const isHex = (text: unknown, bytes: number) =>
  typeof text === "string" && /^[0-9a-f]*$/.test(text) && text.length === 2 * bytes;
const isWithin = (value: number, least: number, end: number) =>
  Number.isInteger(value) && least <= value && value < end;
const isText = (text: unknown) => typeof text === "string" && utf8ToBytes(text).length <= 256;

export const isALimit = (anHour: number): boolean => isWithin(anHour, 1, 2 ** 53);

function subjectOfOutflow(amendment: Amendment): [subject: number, details: unknown] | false {
  const { outflow, suspended, name, http = null } = amendment;
  const { bank = -1, an_hour = null } = outflow ?? {};
  const isBare = !suspended && name === "" && http === null && !SUBJECTS.some((it) => it in amendment);
  const fits = isWithin(bank, 0, MAX_BANKS) && (an_hour === null || isALimit(an_hour));
  return isBare && fits && [OUTFLOW * 65_536 + bank, an_hour];
}

/** The subject as it is signed, if the amendment has just the fields that it needs. */
function subjectOf({ keys }: Signers, amendment: Amendment): [subject: number, details: unknown] | false {
  if ("outflow" in amendment) return subjectOfOutflow(amendment);
  const {
    bank = -1,
    bank_key,
    validator_key,
    retirement,
    node,
    version,
    suspended,
    name,
    http = null,
  } = amendment;
  const [tag = 0, ...others] = SUBJECTS.flatMap((it, tag) => (it in amendment ? tag : []));
  const newAddress = validator_key?.address ?? null;
  const about = (index: number, details: unknown, fits: boolean): [number, unknown] | false =>
    fits && others.length === 0 && [(newAddress === null ? tag : HANDOVER) * 65_536 + index, details];
  const hasItsTexts =
    newAddress === null
      ? name === "" && http === null
      : name !== "" && newAddress !== "" && isText(newAddress);
  const isChange = (term: number) => version === 1 && !suspended && hasItsTexts && isWithin(term, 1, 65_536);
  const seat = validator_key ?? retirement;
  if (seat) {
    const fits = retirement ? isWithin(retirement.from, 0, 2 ** 53) : isHex(validator_key?.link_key, 32);
    return about(
      seat.validator,
      seat,
      fits && isChange(seat.term) && keys.termsOf(seat.validator).length > 0,
    );
  }
  if (bank_key) {
    const { bank, term, replaces, old_until } = bank_key;
    const fits =
      isWithin(bank, 0, MAX_BANKS) && isWithin(replaces, 0, term) && isWithin(old_until, 0, 2 ** 53);
    return about(bank, bank_key, fits && isChange(term));
  }
  if (!node) return about(bank, null, isWithin(bank, 0, MAX_BANKS));
  const [role, address] = [ROLES.indexOf(node.role), node.address ?? null];
  const hasAddress = !suspended && role < 2 ? isText(address) : address === null;
  return about(0, { role, address }, role >= 0 && hasAddress && (http !== null) === (!suspended && role < 3));
}

/** The rules that depend on the keys that are known. */
function ensureFitsKeys(
  network: Signers,
  { outflow, bank = outflow?.bank, bank_key, validator_key, retirement, node, key }: Amendment,
): void {
  const { keys } = network;
  const ensureKnown = (known: unknown) =>
    ensure(known, "unknown_term", "the amendment rests on a key that is not known here");
  const ensureFree = (isFree: boolean) =>
    ensure(isFree, "key_taken", "that term has another key, or a member has this one");
  ensure(
    !isWeak(key) && !(validator_key && isWeak(validator_key.link_key)),
    "weak_key",
    "anyone can sign for the key that the amendment names",
  );
  if (bank !== undefined)
    ensure(
      (network.findBank(bank)?.key ?? key) === key,
      "another_key",
      `bank ${bank} joined with another key`,
    );
  if (node) ensureFree(!keys.isFounding(key));
  if (bank_key) {
    ensureKnown(bank_key.replaces === 0 || keys.ofBank(bank_key.bank, bank_key.replaces));
    ensureFree((keys.ofBank(bank_key.bank, bank_key.term) ?? key) === key);
  }
  const seat = validator_key ?? retirement;
  if (!seat) return;
  const terms = keys.termsOf(seat.validator);
  ensureKnown(terms[validator_key ? seat.term - 1 : seat.term]);
  ensureFree((terms[seat.term]?.key ?? key) === key);
}

/** Checks that it has the signatures that it needs, and returns its digest. */
export function verifyAmendment(network: Signers, signed: SignedAmendment): Hex {
  ensure(
    signed?.amendment && Array.isArray(signed.signatures),
    "malformed",
    "this is not a signed amendment",
  );
  const { amendment } = signed;
  const { version, suspended, key, name, http = null, validator_key, retirement } = amendment;
  ensure(amendment.network === network.id, "wrong_network", "the amendment is for another network");
  const shaped = isWithin(version, 1, 2 ** 32) && typeof suspended === "boolean" && isHex(key, 32);
  const about = shaped && isText(name) && (http === null || isText(http)) && subjectOf(network, amendment);
  ensure(about, "malformed", "the amendment is malformed");
  ensureFitsKeys(network, amendment);

  const terms = new Map<number, number>();
  const checks = signed.signatures.map((consent) => {
    const { validator, term = 0, signature } = consent ?? {};
    ensure(
      [validator, term].every(Number.isInteger) && isHex(signature, 64),
      "malformed",
      "a signature is malformed",
    );
    const keys = network.keys.termsOf(validator);
    ensure(keys.length > 0, "unknown_validator", `validator ${validator} is not in the network`);
    const signer = keys[term];
    ensure(signer, "unknown_term", `validator ${validator} has no such key`);
    ensure(
      !terms.has(validator),
      "repeated_validator",
      `the amendment has two signatures of validator ${validator}`,
    );
    terms.set(validator, term);
    return { validator, signature, signer };
  });
  const hashed = digest("tl/amendment", Signed, { ...amendment, http, subject: about[0], details: about[1] });
  for (const { validator, signature, signer } of checks) {
    const holds = signatureHolds(signer.key, "tl/amendment", hashed, signature);
    ensure(holds, "bad_signature", `the signature of validator ${validator} on the amendment does not hold`);
  }
  const seat = validator_key ?? retirement;
  const isByHolder = !seat || terms.get(seat.validator) === (validator_key ? seat.term - 1 : seat.term);
  ensure(isByHolder, "not_by_holder", "the amendment needs the signature of its own validator");
  const needed = retirement ? 1 : network.quorum.size;
  ensure(
    terms.size >= needed,
    "too_few_signatures",
    `the amendment has ${terms.size} validators' signatures, and needs ${needed}`,
  );
  return hashed;
}
