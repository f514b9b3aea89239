// Talking to servers (protocol §10). Any of them may lie or stall, so time and size are bounded.

import { base64 } from "@scure/base";
import { createParser } from "eventsource-parser";
import { ensure, TallylineError } from "../error.js";
import { Scope } from "./time.js";

/** Longer than a gateway works on a payment. */
const ANSWER_WITHIN_MS = 10_000;
/** An idle stream sends a comment every 15 s. */
const STREAM_SILENCE_MS = 20_000;
const MAX_ANSWER_CHARACTERS = 4 << 20;

export interface Request {
  method?: "GET" | "POST" | "PUT";
  body?: unknown;
  token?: string;
  signal?: AbortSignal;
}

/** Makes one request. `T` is what the server ought to answer: nothing has checked it. */
export async function call<T>(base: string, path: string, request: Request = {}): Promise<T> {
  const { body, token, method = body === undefined ? "GET" : "POST" } = request;
  const scope = new Scope(request.signal).endAfter(ANSWER_WITHIN_MS);
  const headers = {
    ...(body !== undefined && { "content-type": "application/json" }),
    ...(token !== undefined && { authorization: `Bearer ${token}` }),
  };
  try {
    const init = { method, headers, body: JSON.stringify(body), signal: scope.signal };
    const response = await fetch(locate(base, path), init);
    let text = "";
    for await (const piece of pieces(response)) text = bounded(text + piece);
    const answer = JSON.parse(text);
    if (response.ok) return answer;
    throw new TallylineError(String(answer.code), String(answer.detail), answer.retry === true, answer);
  } catch (error) {
    if (error instanceof TallylineError) throw error;
    throw new TallylineError("unreachable", `no answer from ${base || "the server"}: ${error}`, true);
  } finally {
    scope.end();
  }
}

/** The JSON of each server-sent event, until the stream breaks or falls silent. */
export async function* events<T>(
  base: string,
  path: string,
  signal: AbortSignal,
  onOpen?: () => void,
): AsyncGenerator<T> {
  const scope = new Scope(signal).endAfter(ANSWER_WITHIN_MS);
  const unread: string[] = [];
  const parser = createParser({
    maxBufferSize: MAX_ANSWER_CHARACTERS,
    onEvent: ({ data }) => unread.push(data),
    onError: ({ type }) => ensure(type !== "max-buffer-size-exceeded", "too_large", "an event is too large"),
  });
  try {
    const response = await fetch(locate(base, path), { signal: scope.signal });
    ensure(response.status !== 400, "bad_request", `${base} cannot read the request`);
    if (!response.ok) throw new TallylineError("unreachable", `${base} answers ${response.status}`, true);
    scope.endAfter(STREAM_SILENCE_MS);
    onOpen?.();
    for await (const piece of pieces(response)) {
      scope.endAfter(STREAM_SILENCE_MS);
      parser.feed(piece);
      for (const data of unread.splice(0)) yield JSON.parse(data);
    }
  } finally {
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

function locate(base: string, path: string): string {
  return base.replace(/\/$/, "") + path;
}

function bounded(text: string): string {
  ensure(text.length <= MAX_ANSWER_CHARACTERS, "too_large", "the server's answer is too large");
  return text;
}

async function* pieces(response: Response): AsyncGenerator<string> {
  const [reader, decoder] = [response.body?.getReader(), new TextDecoder()];
  for (let read = await reader?.read(); read?.value; read = await reader?.read()) {
    yield decoder.decode(read.value, { stream: true });
  }
}
