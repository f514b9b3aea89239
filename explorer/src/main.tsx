import { Network } from "@tallyline/sdk";
import { render } from "preact";
import { useState } from "preact/hooks";
import { archive, type Status, usePolled } from "./archive.js";
import { Door } from "./door.js";
import { short } from "./format.js";
import { Inspector, type Subject, subjectOf, useSubject } from "./inspector.js";
import { Latest } from "./latest.js";
import { changePass, ownAccount, pass } from "./pass.js";
import { Turnover } from "./turnover.js";
import { isAway, isSlow, Validators } from "./validators.js";
import { type Sample, sampled, Vitals } from "./vitals.js";

interface Live {
  network: Network;
  status: Status;
  samples: Sample[];
}

async function refresh(last?: Live): Promise<Live> {
  const network = last?.network ?? new Network((await archive.network()).file);
  const status = await archive.status();
  return { network, status, samples: sampled(last?.samples ?? [], status) };
}

/** Whether payments can go through, as far as this archive can tell. */
function condition(live?: Live): [tone: string, state: string] {
  if (!live) return ["warn", "Connecting"];
  const heard = live.status.validators.filter((validator) => !isAway(validator));
  const { size } = live.network.quorum;
  if (heard.length < size) return ["bad", "No quorum"];
  if (!live.status.ready) return ["warn", "Catching up"];
  return heard.filter((validator) => !isSlow(validator)).length < size ? ["warn", "Slow"] : ["good", "Live"];
}

function Explorer() {
  const { value: live, error } = usePolled(refresh, 500);
  const [subject, inspect] = useSubject();
  const [tone, state] = error ? ["bad", "Archive unreachable"] : condition(live);
  return (
    <>
      <header>
        <svg viewBox="0 0 28 24" class="logo" aria-hidden="true">
          <path d="M6 3v18M11.3 3v18M16.7 3v18M22 3v18" />
          <path d="M2 18 26 6" class="stroke" />
        </svg>
        <h1>Tallyline</h1>
        {live && (
          <span class="muted">
            {live.network.name} · <code title={live.network.id}>{short(live.network.id)}</code>
          </span>
        )}
        <span role="status" class={`pill ${tone}`}>
          {state}
        </span>
        <Search inspect={inspect} />
      </header>
      {live && (
        <main class={error ? "stale" : ""}>
          {live.network.isClosed && <Door />}
          <Vitals {...live} />
          <Validators status={live.status} inspect={inspect} />
          <Inspector network={live.network} subject={subject} inspect={inspect} />
          <div class="side">
            {(!live.network.isClosed || (pass && !ownAccount)) && <Turnover network={live.network} />}
            <Latest network={live.network} status={live.status} />
          </div>
        </main>
      )}
      <footer>
        Times are UTC. This page and its network file come from the archive; to trust no archive, check a
        proof with <code>tallyline verify</code>. <a href="/openapi.json">The API</a>
      </footer>
    </>
  );
}

function Search({ inspect }: { inspect: (subject: Subject) => void }) {
  const [text, setText] = useState("");
  const submit = (event: Event) => {
    event.preventDefault();
    // A search goes into the URL, and a pass must not.
    if (text.trim().startsWith("tlpass.")) changePass(text);
    else if (text.trim()) inspect(subjectOf(text.trim()));
  };
  return (
    <form onSubmit={submit}>
      <input
        type="search"
        aria-label="Find payments"
        placeholder="Payment id, address or reference"
        spellcheck={false}
        onInput={(event) => setText(event.currentTarget.value)}
      />
    </form>
  );
}

render(<Explorer />, document.body);
