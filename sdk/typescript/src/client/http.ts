// Talking to servers (protocol §10). Any of them may lie or stall, so time and size are bounded.

import { ensure, TallylineError } from "../error.js";
import { trimUrl } from "../protocol/network.js";
import { base64 } from "../protocol/platform.js";
import { allowForDistance, explain, fateOfCall } from "./connecting.js";
import { outcomeOf, type Place } from "./lines.js";
import { credentials, Scope, until } from "./time.js";

/** Longer than a gateway works on a payment. */
export const ANSWER_WITHIN_MS = 10_000;
const STREAM_OPENS_WITHIN_MS = 3000;
/** An idle stream sends an empty page every 5 s. */
const STREAM_SILENCE_MS = 8000;
const MAX_ANSWER_LENGTH = 4 << 20;
const MAX_CURSOR_BYTES = 256;
const BINARY = "application/octet-stream";
/**
 * The codes that a server may give its refusal. Any other becomes `refused`, so that no server can pass for the SDK and
 * say `dead`, `expired` or `too_much`. Its own word is in the error's `members`.
 */
const SERVERS_CODES = new Set(
  `account_closed account_frozen bank_refused busy catching_up deposit_conflict deposit_too_large early invalid_amendment invalid_payment invalid_proof invalid_release
  malformed malformed_payment no_quorum not_amended not_confirmed not_credited not_dead overlaps rate_limited split too_many_holes
  not_the_signer other_pass_needed pass_needed unauthorized unknown_account unknown_bank unknown_payment`.split(
    /\s+/,
  ),
);

export interface Request {
  method?: "GET" | "POST" | "PUT";
  body?: unknown;
  token?: string;
  signal?: AbortSignal;
  /** How long the answer may take. */
  withinMs?: number;
}

/** Makes one request. `T` is what the server ought to answer: nothing has checked it. */
export function call<T>(base: string, path: string, request: Request = {}): Promise<T> {
  const { body, token, method = body === undefined ? "GET" : "POST" } = request;
  const headers = {
    ...(body !== undefined && { "content-type": "application/json" }),
    ...(token !== undefined && { authorization: `Bearer ${token}` }),
  };
  return exchange(base, path, { method, headers, body: JSON.stringify(body) }, request, parse);
}

/** Makes a request for the sake of its connection, and throws unless the answer is a good one. */
export function touch(base: string, path: string, signal?: AbortSignal): Promise<void> {
  return exchange(base, path, {}, { signal }, () => {});
}

/** Posts bytes and returns the bytes of the answer, with no JSON around either. */
export function post(
  base: string,
  path: string,
  body: Uint8Array,
  signal?: AbortSignal,
  withinMs = ANSWER_WITHIN_MS,
): Promise<Uint8Array> {
  // With a content type, a browser would first spend a round trip on asking for permission.
  const headers = { accept: BINARY };
  return exchange(
    base,
    path,
    { method: "POST", headers, body: body.slice() },
    { signal, withinMs },
    (answer) => answer,
  );
}

async function exchange<T>(
  base: string,
  path: string,
  init: RequestInit,
  { signal, withinMs = ANSWER_WITHIN_MS }: Request,
  read: (answer: Uint8Array) => T,
): Promise<T> {
  const scope = new Scope(signal).endAfter(withinMs);
  try {
    const ask = async (signal: AbortSignal) => whole(await reach(base, path, { ...init, signal }));
    const line = isForAGateway(path, init) ? undefined : credentials.get(scope.signal)?.lineTo?.(base);
    return read(await (line?.call(ask, withinMs, scope.signal) ?? ask(scope.signal)));
  } catch (error) {
    if (error instanceof TallylineError) throw error;
    throw new TallylineError(
      "unreachable",
      `no answer from ${base || "the server"}: ${explain(error)}`,
      true,
      {
        call: fateOfCall(error),
        isLate: scope.signal.aborted && !signal?.aborted,
      },
    );
  } finally {
    scope.end();
  }
}

/** An archive takes payments too, when no gateway does. The retry rule paces those. */
const isForAGateway = (path: string, { method }: RequestInit): boolean =>
  path === "/ready" || (method === "POST" && /^\/v1\/payments(\/batch)?(\?|$)/.test(path));

/** As `answerTo`, with the signal's pass, and with another if the server wants one. A gateway is shown none. */
async function reach(base: string, path: string, init: RequestInit): Promise<Response> {
  const passes = init.signal && credentials.get(init.signal);
  if (!passes) return answerTo(base, path, init);
  const send = (pass?: string) => {
    passes.vet(base, Boolean(pass));
    return answerTo(base, path, {
      ...init,
      headers: { ...init.headers, ...(pass && { authorization: `Bearer ${pass}` }) },
    }).catch((error) => {
      const isSilent = !(error instanceof TallylineError) || error.code === "unreachable";
      if (isSilent && !init.signal?.aborted) passes.handleSilence(base);
      throw error;
    });
  };
  if (isForAGateway(path, init)) return send();
  const held = passes.current();
  return send(held).catch(async (error) => {
    if (error?.code !== "pass_needed") throw error;
    // A removed node must not get a fresh pass by refusing the old one.
    const [pass] = await until(
      Promise.all([passes.replace(held), held && passes.vetted(base)]),
      init.signal ?? undefined,
    );
    // An order about the account may have voided the new pass too.
    return send(pass).catch((error) => {
      throw error?.code === "pass_needed"
        ? new TallylineError(error.code, error.message, true, error.members)
        : error;
    });
  });
}

/**
 * The server's good answer. Its refusal is thrown. Whatever else comes is from something in between, such as a proxy or a hotel's
 * login page, and counts as no answer. A redirect is never followed, or any server could aim a client at any address.
 */
async function answerTo(base: string, path: string, init: RequestInit): Promise<Response> {
  const response = await fetch(trimUrl(base) + path, { ...init, redirect: "manual" }).catch((error) => {
    allowForDistance(error);
    throw error;
  });
  const { ok, status, headers } = response;
  const isPage = /^text\/html/i.test(headers.get("content-type") ?? "");
  if (ok && !isPage) return response;
  const problem =
    status >= 400
      ? await whole(response)
          .then(parse)
          .catch(() => null)
      : null;
  if (typeof problem?.code === "string") {
    const code = SERVERS_CODES.has(problem.code) ? problem.code : "refused";
    throw new TallylineError(code, String(problem.detail), problem.retry === true, { ...problem, status });
  }
  const answer = ok ? "a web page" : status < 400 ? "a redirect, which is not followed" : `status ${status}`;
  const message = `no answer from ${base || "the server"}: something in its place, such as a proxy, gave ${answer}`;
  throw new TallylineError("unreachable", message, true, { status });
}

/** Whether a request that had a cursor must be made again without one. A proxy may refuse it before the archive can. */
export function refusesCursor(error: unknown): boolean {
  return error instanceof TallylineError && [400, 414, 431].includes(error.members.status as number);
}

/** A cursor as an archive gave it. */
export function cursorFrom(cursor: unknown): string {
  const fits = typeof cursor === "string" && new TextEncoder().encode(cursor).length <= MAX_CURSOR_BYTES;
  ensure(fits, "malformed", "an archive's cursor is missing or too long");
  return cursor;
}

/**
 * Each frame of a stream, without the four bytes of length before it. It throws when the stream ends, breaks or falls silent. An archive
 * that is late in opening it is waited for, and `onLate` is told.
 */
export async function* frames(
  base: string,
  path: string,
  signal: AbortSignal,
  onLate = () => {},
): AsyncGenerator<Uint8Array> {
  const [scope, line] = [new Scope(signal), credentials.get(signal)?.lineTo?.(base)];
  const late = setTimeout(line ? onLate : scope.end, STREAM_OPENS_WITHIN_MS);
  let place: Place | undefined;
  try {
    place = await line?.enter(STREAM_OPENS_WITHIN_MS, signal);
    scope.endAfter(place?.withinMs ?? Infinity);
    // Pieces are joined only once there are enough, so that a large frame is copied once.
    let [unread, held, needed]: [Uint8Array[], number, number] = [[], 0, 4];
    for await (const piece of pieces(await reach(base, path, { signal: scope.signal }))) {
      clearTimeout(late);
      place?.leave("answered");
      scope.endAfter(Infinity);
      unread.push(piece);
      for (held += piece.length; held >= needed; ) {
        const all = unread.length === 1 ? (unread[0] as Uint8Array) : join(unread, held);
        [unread, needed] = [[all], 4 + new DataView(all.buffer, all.byteOffset).getUint32(0)];
        bound(needed);
        if (held < needed) break;
        yield all.subarray(4, needed);
        [unread, held, needed] = [[all.subarray(needed)], held - needed, 4];
      }
      scope.endAfter(STREAM_SILENCE_MS);
    }
    throw new Error("the stream has ended");
  } catch (error) {
    place?.leave(outcomeOf(error));
    if (error instanceof TallylineError) throw error;
    throw new TallylineError(
      "unreachable",
      `no answer from ${base || "the server"}: ${explain(error)}`,
      true,
    );
  } finally {
    clearTimeout(late);
    scope.end();
  }
}

export function fromBase64(text: unknown): Uint8Array {
  try {
    return base64.decode(text as string);
  } catch {
    throw new TallylineError("malformed", "expected base64");
  }
}

function bound(length: number): void {
  ensure(length <= MAX_ANSWER_LENGTH, "too_large", "the server's answer is too large");
}

function parse(answer: Uint8Array) {
  return JSON.parse(new TextDecoder().decode(answer));
}

async function whole(response: Response): Promise<Uint8Array> {
  const read: Uint8Array[] = [];
  let length = 0;
  for await (const piece of pieces(response)) {
    length += piece.length;
    bound(length);
    read.push(piece);
  }
  return join(read, length);
}

function join(read: Uint8Array[], length: number): Uint8Array {
  const answer = new Uint8Array(length);
  let at = 0;
  for (const piece of read) {
    answer.set(piece, at);
    at += piece.length;
  }
  return answer;
}

async function* pieces(response: Response): AsyncGenerator<Uint8Array> {
  const reader = response.body?.getReader();
  for (let read = await reader?.read(); read?.value; read = await reader?.read()) yield read.value;
}
