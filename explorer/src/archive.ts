// What the page asks of the archive that served it. None of this is verified; proofs are.

import { call, type NetworkFile, type TallylineError } from "@tallyline/sdk";
import { useEffect, useState } from "preact/hooks";
import { pass } from "./pass.js";

export interface Validator {
  index: number;
  name: string;
  connected: boolean;
  next: number;
  head: number;
  whole_since: number | null;
  lag_ms: number | null;
  skew_ms: number | null;
  gap_count: number;
  gaps: { from: number; to: number }[];
  evidence: string[];
}

export interface Status {
  ready: boolean;
  now: number;
  past_perfect: number;
  confirmed: number;
  dead: number;
  payments_per_second: number;
  validators: Validator[];
}

export interface Position {
  bank: number;
  name: string;
  paid: string;
  received: string;
  net: string;
}

export interface Votes {
  status: {
    state: string;
    /** A closed network shows it only to its parties and to members. */
    payment?: string;
    round: number;
    noes: number;
    timestamp: number | null;
    min: number;
    max: number | null;
  };
  votes: { validator: number; timestamp: number }[];
}

export interface Page {
  payments: { state: string; payment: string }[];
  next: string | null;
  /** If it is set, payments issued up to this time may be missing. */
  horizon: number | null;
  /** The archive may be behind, so the latest payments may be missing. */
  isPartial?: boolean;
}

interface Accusation {
  validator: number;
  kind: string;
  proof: string;
}

const PAGE_SIZE = "10";

const get = <T>(path: string) => call<T>("", `/v1/${path}`, { token: pass?.text });

/** An archive that may be behind gives what it holds with its refusal. */
const held = <T>(path: string, mark?: Partial<T>) =>
  get<T>(path).catch((error: TallylineError) => {
    if (!error.members?.held) throw error;
    return Object.assign(error.members.held as T & object, mark);
  });

/** A pass that holds gets an answer with no body. */
async function checkPass(): Promise<void> {
  const answer = await fetch("/v1/pass", { headers: { authorization: `Bearer ${pass?.text}` } });
  if (!answer.ok) throw new Error((await answer.json().catch(() => ({}))).detail ?? answer.statusText);
}

/** What an archive that may be behind has of a list is still worth showing, since every payment in it was made. */
const listed = (path: string) => held<Page>(path, { isPartial: true });

export const archive = {
  network: () => held<{ file: NetworkFile }>("network"),
  status: () => get<Status>("status"),
  pass: checkPass,
  positions: () => get<{ banks: Position[]; horizon: number | null }>("positions"),
  evidence: () => held<Accusation[]>("evidence"),
  history: (address: string, direction: "incoming" | "outgoing", cursor: string) =>
    listed(`accounts/${address}/payments?${new URLSearchParams({ direction, cursor, limit: PAGE_SIZE })}`),
  withReference: (reference: string, cursor: string) =>
    listed(`payments?${new URLSearchParams({ reference, cursor, limit: PAGE_SIZE })}`),
  withLabel: (label: string, cursor: string) =>
    listed(`payments?${new URLSearchParams({ label, cursor, limit: PAGE_SIZE })}`),
  votes: (id: string) => get<Votes>(`payments/${encodeURIComponent(id)}/votes`),
  proof: (id: string, kind: "receipt" | "death") => get<{ proof: string }>(`payments/${id}/${kind}`),
  log: (validator: number, from: number, limit: number) =>
    get<{ records: string[]; next: number }>(`validators/${validator}/log?from=${from}&limit=${limit}`),
  bundle: (root: string) => get<{ body: string }>(`bundles/${root}`),
};

/** Asks again `everyMs` after each answer. After a failure the last value stays, beside the error. */
export function usePolled<T>(ask: (last?: T) => Promise<T>, everyMs: number): { value?: T; error?: Error } {
  const [latest, setLatest] = useState<{ value?: T; error?: Error }>({});
  useEffect(() => {
    let wanted = true;
    (async () => {
      for (let value: T | undefined; wanted; await new Promise((resolve) => setTimeout(resolve, everyMs))) {
        try {
          value = await ask(value);
          if (wanted) setLatest({ value });
        } catch (error) {
          if (wanted) setLatest({ value, error: error as Error });
        }
      }
    })();
    return () => {
      wanted = false;
    };
  }, [ask, everyMs]);
  return latest;
}
