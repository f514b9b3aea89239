// The SDK speaks HTTP only. This spells out the link messages as the protocol document does, to show that it is right.

import { deepEqual, equal } from "node:assert/strict";
import { test } from "node:test";
import { hex } from "@scure/base";
import {
  bool,
  bytes,
  type Codec,
  decode,
  encode,
  fixed,
  hash,
  list,
  optional,
  signature,
  struct,
  u16,
  u32,
  u64,
  variants,
} from "../src/protocol/codec.js";
import { DeathProof } from "../src/protocol/death.js";
import { Evidence } from "../src/protocol/evidence.js";
import { OutageNotice } from "../src/protocol/outage.js";
import { Payment, Terms } from "../src/protocol/payment.js";
import { Proof } from "../src/protocol/proof.js";
import { Endorsement } from "../src/protocol/receipt.js";
import { LogRecord, Place, Seal, Stamp, Vote } from "../src/protocol/vote.js";
import { cases, outcome } from "./vectors.js";

const holes = list(struct({ start: u64, end: u64 }));
const voteOnBundle = struct({ bundle: hash, vote: Vote });
const Body = { root: hash, body: optional(bytes) };
const Lost = { validator: u32, sequence: u64, timestamp: u64, bundle: hash, ids: list(hash), signature };
const reason = variants({
  wrong_network: {},
  unknown_bank: {},
  weak_key: {},
  zero_amount: {},
  overflow: {},
  floor_above_offset: {},
  unfunded: {},
  forged_payment: {},
  forged_allowance: {},
  known_out_of_range: {},
  bad_deadline: {},
  unknown_term: {},
  old_format: {},
});
const error = variants({
  Malformed: {},
  WrongRoot: {},
  Repeated: { index: u16 },
  Invalid: { index: u16, reason },
});
const Bank = {
  reason: variants({
    unknown_bank: {},
    suspended: {},
    forged_allowance: {},
    over_quota: {},
    unknown_key: {},
    over_limit: {},
  }),
};
const refusal = variants({
  Overlaps: {},
  Early: {},
  TooManyHoles: { holes },
  Bank,
  BelowFloor: {},
  OutOfTurn: {},
  OwnYesNeeded: {},
  ProposalQuota: {},
  BallotFull: {},
});
const failure = variants({
  Invalid: { reason },
  Busy: { retryAfterMs: u16 },
  NoQuorum: {},
  Overlaps: {},
  Early: {},
  TooManyHoles: { holes },
  Bank,
  Split: {},
});
const Answer = {
  bundle: hash,
  vote: optional(Vote),
  earlier: list(voteOnBundle),
  refusals: list(struct({ index: u16, refusal })),
};
const certificates = list(struct({ bundle: hash, votes: list(Vote) }));
const batchPlace = { certificate: u16, place: Place };
const batch = { certificates, entries: list(struct({ id: hash, places: list(struct(batchPlace)) })) };
const proposalError = variants({
  Bundle: { error },
  NotAnArchive: {},
  Malformed: {},
  BadVote: {},
  Unsupported: { index: u16 },
  NoLaterRounds: { index: u16 },
});
const attempt = variants({ first: {}, retry: {}, backlog: {} });

const types: Record<string, Codec<unknown>> = {
  ToValidator: variants({
    Greeting: {
      network: hash,
      newestSeal: optional(Seal),
      newestVote: optional(voteOnBundle),
      submits: bool,
    },
    Submit: { root: hash, body: bytes },
    Follow: { start: variants({ At: { sequence: u64 }, Before: { time: u64 }, Newest: {} }) },
    GetBodies: { wanted: list(struct({ sequence: u64, root: hash })) },
    Archived: { sequence: u64 },
    Describe: {},
    Amend: {},
    GetPlaces: { bundle: hash, ids: list(hash), stamps: list(struct({ sequence: u64, stamp: Stamp })) },
    Propose: {
      round: u32,
      bundle: hash,
      body: bytes,
      yes: bytes,
      no: bytes,
      certificates,
      others: list(Terms),
      places: list(struct({ position: u16, ...batchPlace })),
    },
  }),
  FromValidator: variants({
    Welcome: { first: u64, next: u64 },
    Answer,
    Rejected: { root: hash, error },
    Record: { record: LogRecord },
    Pruned: { first: u64 },
    Body,
    Lost,
    Places: { bundle: hash, places: list(struct({ position: u16, place: Place })) },
    Voted: { round: u32, ...Answer },
    Declined: { root: hash, round: u32, error: proposalError },
  }),
  ToGateway: variants({
    Submit: { attempt, payments: list(Payment) },
  }),
  Forwarded: struct({ attempt, lane: fixed(1), payment: Payment }),
  FromGateway: variants({
    Receipts: batch,
    Failed: { failures: list(struct({ id: hash, failure })) },
    Alive: {},
    Deaths: batch,
    Outage: { notice: OutageNotice },
  }),
  ToArchive: variants({
    NewestSeal: { validator: u16 },
    Heads: {},
    Records: { validator: u16, from: u64 },
    Bodies: { roots: list(hash) },
    RecordsSince: { validator: u16, time: u64 },
    Receipts: { ids: list(hash) },
    Imported: { cursor: bytes },
    FirstHeld: { from: list(u64) },
    Deaths: { ids: list(hash) },
  }),
  FromArchive: variants({
    NewestSeal: { seal: optional(Seal) },
    Heads: { heads: list(optional(Seal)) },
    Records: { records: list(LogRecord) },
    Body,
    Receipts: { receipts: list(Endorsement), bodies: list(bytes) },
    Lost,
    Imported: {
      receipts: list(Endorsement),
      awaited: list(Endorsement),
      evidence: list(Evidence),
      proofs: list(Proof),
      cursor: bytes,
    },
    FirstHeld: { first: list(optional(u64)) },
    Deaths: { ...batch, proofs: list(DeathProof) },
    Confirmed: {},
    Parcels: {},
    VeiledReceipts: {},
    Branches: {},
    End: {},
    NewestVote: { newest: optional(struct({ bundle: hash, vote: Vote })) },
  }),
};

/** The names of the messages' own variants in a value, which both sides write with a capital. */
function names(value: unknown): string[] {
  const text = JSON.stringify(value, (_, item) => (typeof item === "bigint" ? 0 : item));
  return (text.match(/"[A-Z]\w+"/g) ?? [])
    .filter((name) => !['"Signed"', '"Sealed"', '"BrokenLink"', '"Release"', '"Unlogged"'].includes(name))
    .sort();
}

test("link messages", () => {
  for (const { type, bytes, value, error } of cases("messages.jsonl")) {
    const codec = types[type] as Codec<unknown>;
    const message = outcome(() => decode(codec, hex.decode(bytes)));
    if (error) {
      deepEqual(message, { error });
    } else {
      deepEqual(names(message), names(value));
      equal(hex.encode(encode(codec, message)), bytes);
    }
  }
});
