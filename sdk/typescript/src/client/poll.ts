// When the archives' word may be believed (protocol §9, "Polling the archives"). One archive can prove that something happened.
// That it did not takes a majority of the listed archives, each with an answer that covers the whole question. There is no I/O
// here: `archives.ts` does the asking.

/** The part of history in which an archive says that its answer leaves nothing out. Times are in microseconds. */
export interface Coverage {
  /** The archive has lost nothing that was issued at this time or later. */
  wholeSince: number;
  /** The answer has everything from before this time. */
  completeUntil: number;
  /** Whether the archive has shown that it lacks nothing that was final when the question came. */
  isFresh: boolean;
}

/** All of history. */
export const ALL: Coverage = { wholeSince: 0, completeUntil: Infinity, isFresh: true };

/** The fields in which an archive says what a page covers. */
export type Covering = { horizon?: number | null; caught_up_to?: number; fresh?: boolean };

export const coverageOf = ({ horizon, caught_up_to, fresh }: Covering): Coverage => ({
  wholeSince: (horizon ?? null) === null ? 0 : Number(horizon) + 1,
  completeUntil: Number(caught_up_to) || 0,
  isFresh: fresh === true,
});

/** What each of them covers, for an answer that is made of several pages or searches. */
export const common = (each: Coverage[]): Coverage => ({
  wholeSince: Math.max(0, ...each.map((it) => it.wholeSince)),
  completeUntil: Math.min(...each.map((it) => it.completeUntil)),
  isFresh: each.every((it) => it.isFresh),
});

/** The coverage without which an archive's "nothing" does not count. With no member, any answer counts. */
export interface Need {
  /** The question is about what was issued at this time or later. */
  since?: number | bigint;
  /** The archive must have caught up to this time. */
  until?: number | bigint;
  /** If it is only `preferred`, a majority that is not fresh will do once a fresh one is out of reach. */
  fresh?: "required" | "preferred";
}

/** Whether the archive has lost nothing that the question is about. If it has, asking it again does not help. */
export const isWholeFor = ({ wholeSince }: Coverage, { since = Infinity }: Need): boolean =>
  wholeSince <= since;

const meets = (it: Coverage, need: Need): boolean =>
  isWholeFor(it, need) && it.completeUntil >= (need.until ?? 0) && (it.isFresh || need.fresh !== "required");

const majority = (listed: number): number => (listed >> 1) + 1;

/** Whether `count` archives are more than half of those `listed`, whether or not the rest have answered. */
export const isMajority = (count: number, listed: number): boolean => count >= majority(listed);

/** What one archive says: a proof that the caller has verified, or that it has nothing more in some part of history. */
export type Answer<T = never> = { found: T } | Coverage;

/** The word of a majority of the listed archives that there is nothing more. The class is not exported, so only a poll makes one. */
class Absent {
  readonly is = "absent";
  readonly #coverage: Coverage;

  constructor(coverage: Coverage) {
    this.#coverage = coverage;
  }

  /** What every archive of that majority covers. */
  get coverage(): Coverage {
    return this.#coverage;
  }
}

/**
 * Shows that a majority of the archives have given all that was final when they were asked, or that none is listed. Nothing else
 * lets a wallet say that a bill is unpaid, or that an earlier payment has not gone back. Only `basisOf` makes one.
 */
class Basis {
  // biome-ignore lint/correctness/noUnusedPrivateClassMembers: with a private member, no other object has this type
  readonly #isFromAPoll = true;
}

export type { Basis };

export const basisOf = (verdict: Verdict<unknown>): Basis | undefined =>
  (
    verdict.is === "absent"
      ? verdict.coverage.isFresh
      : verdict.is === "unknown" && verdict.why === "no_archive"
  )
    ? new Basis()
    : undefined;

/** This never means that the thing did not happen. */
export interface Unknown {
  is: "unknown";
  /**
   * `lost` if so many archives have lost history that matters that the rest are no majority, and `behind` if a majority hold it and
   * have answered, but too few of them are up to date.
   */
  why: "no_archive" | "lost" | "behind" | "too_few";
  /** How many archives answered, whatever their answers covered. */
  heard: number;
  /** What all the archives cover, if every one answered. Nobody then has more to show, even if history is lost. */
  ofAll: Coverage | undefined;
}

export type Verdict<T = never> = { is: "found"; found: T } | Absent | Unknown;

/** Counts the answers to one question. An archive is named by its place in the list that was taken when the question was put. */
export class Poll<T = never> {
  readonly #voices: ("awaited" | "failed" | Coverage)[];
  #found: { found: T } | undefined;

  /** Unless it `seeksProof`, it is decided as soon as a majority is out of reach, and may then lack `ofAll`. */
  constructor(
    listed: number,
    private readonly need: Need,
    private readonly seeksProof = true,
  ) {
    this.#voices = Array(listed).fill("awaited");
  }

  /** The verdict on answers that are already in hand: one for each listed archive, and undefined for each that gave none. */
  static judge(need: Need, answers: (Coverage | undefined)[]): Verdict {
    const poll = new Poll(answers.length, need);
    for (const [archive, answer] of answers.entries()) poll.handleAnswer(archive, answer);
    return poll.end();
  }

  /** An archive has answered, or has failed to. A later answer replaces its earlier one, but a failure takes nothing back. */
  handleAnswer(archive: number, answer: Answer<T> | undefined): void {
    if (answer && "found" in answer) this.#found ??= answer;
    else if (answer || this.#voices[archive] === "awaited") this.#voices[archive] = answer ?? "failed";
  }

  /** Whether there is no reason to wait for the archives that have yet to answer. */
  get isDecided(): boolean {
    const [listed, awaited] = [this.#voices.length, this.#voices.filter((it) => it === "awaited").length];
    const [best, meeting] = this.#counting().map((it) => it.length) as [number, number];
    const isEnough =
      isMajority(best, listed) || (isMajority(meeting, listed) && !isMajority(best + awaited, listed));
    const isHopeless = !this.seeksProof && !isMajority(meeting + awaited, listed);
    return this.#found !== undefined || isEnough || awaited === 0 || isHopeless;
  }

  /** The verdict on the answers so far. A caller that stops waiting early gets `unknown`, never `absent`. */
  end(): Verdict<T> {
    if (this.#found) return { is: "found", found: this.#found.found };
    const [listed, answers] = [this.#voices.length, this.#answers()];
    const counted = this.#counting().find((it) => isMajority(it.length, listed));
    // The majority is of those that have come furthest, so that a slow archive does not hold the coverage down.
    counted?.sort((a, b) => b.completeUntil - a.completeUntil || 0);
    if (counted) return new Absent(common(counted.slice(0, majority(listed))));
    const [heard, whole] = [answers.length, answers.filter((it) => isWholeFor(it, this.need)).length];
    let why: Unknown["why"] = isMajority(whole, listed) ? "behind" : "too_few";
    if (!isMajority(listed - (heard - whole), listed)) why = listed === 0 ? "no_archive" : "lost";
    return { is: "unknown", why, heard, ofAll: heard > 0 && heard === listed ? common(answers) : undefined };
  }

  #answers(): Coverage[] {
    return this.#voices.filter((it) => typeof it === "object");
  }

  /** The answers that are as the caller prefers, and all those that count. */
  #counting(): [Coverage[], Coverage[]] {
    const meeting = this.#answers().filter((it) => meets(it, this.need));
    return [meeting.filter((it) => it.isFresh || !this.need.fresh), meeting];
  }
}
