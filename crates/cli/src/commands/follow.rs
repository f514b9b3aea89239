//! `tallyline follow`: a full reader that prints what it learns.

use std::io::{self, BufWriter, ErrorKind, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;
use tallyline_api::delivery::Audience;
use tallyline_paperwork::dates;
use tallyline_protocol::{Account, Currency, Payment, Timestamp};
use tallyline_reader::{Begin, Event, Line, Options, Reader, Seen, Timing};
use tallyline_service::amendments::latest;
use tallyline_service::{Clock, Shutdown, SystemClock, load_network};

use crate::membership::{self, Membership};

/// One thread decides, one serves the links, and the caller's own prints.
pub const THREADS: usize = 2;

#[derive(clap::Args)]
#[command(after_help = "Examples:
  tallyline follow --network net/network.toml --json
  tallyline follow --network net/network.toml --from now --payee tl1qqqj2q7x…
  tallyline follow --network net/network.toml --from now --summary --evidence evidence/

Runs until Ctrl-C. It lists every payment that is first stamped after the stated start, or in the whole log if none is
stated. What the validators no longer have comes from an archive; if none has it, it waits and says so. To go on after a
restart, give --from the last past-perfect time. So that no payment is lost that way, that time waits for an archive if a
payment has been pending for 15 to 30 s, and may be final on votes that this reader lacks.

A payment is confirmed once, and any later change of its range is a line called narrowed.
One issued at or before the stated horizon, or forgotten while it was
pending, is marked historical: it is final all the same, but its range may be as wide as a receipt's. One that proves to be
from before the start, and to lie below a past-perfect time already reported, is called earlier in place of confirmed.")]
pub struct Args {
    /// The network file
    #[arg(long)]
    network: PathBuf,
    #[command(flatten)]
    membership: Membership,
    /// Where to start: `oldest` (the whole log), `now` (a horizon of now, which reads the last
    /// 30 s), `newest` (no catching up; the first 30 s are historical), or a horizon in microseconds
    #[arg(long, default_value = "oldest", value_parser = parse_begin)]
    from: Begin,
    /// Show only others' payments to this account, without its deposits, and no past-perfect times unless with --json
    #[arg(long)]
    payee: Option<Account>,
    /// Print one line a second, with counts, instead of one for each payment
    #[arg(long)]
    summary: bool,
    /// Save evidence in this folder, as files for `tallyline verify`
    #[arg(long)]
    evidence: Option<PathBuf>,
    /// Never re-send stuck payments to validators
    // Gain: the reader only reads, and adds no payments to the validators' load. That saving was not measured. Off because a
    // payment that too few validators have stamped then stays pending until somebody else sends it again. Turn it on for an
    // observer that must not affect the network. See journal/readers/one-resend-rule.md.
    #[arg(long)]
    no_resend: bool,
    /// About the most memory to spend on remembering payments, which decides how far back the horizon is
    #[arg(long, default_value_t = 1200, value_parser = clap::value_parser!(u32).range(16..))]
    memory_mib: u32,
    /// A folder on a disk, for the ids of payments that memory has no room for: about 25 bytes each, or 150 if undecided, and as much
    /// again while files are merged. They vanish with the process [default: the system's temporary folder]
    #[arg(long)]
    scratch: Option<PathBuf>,
    /// Print JSON lines
    #[arg(long)]
    json: bool,
}

/// What happened in the last second.
#[derive(Default, Serialize)]
#[serde(tag = "event", rename = "summary")]
struct Summary {
    pending: u64,
    confirmed: u64,
    dead: u64,
    past_perfect: Timestamp,
    /// By this machine's clock.
    lag_ms: Option<u128>,
}

fn parse_begin(text: &str) -> Result<Begin, &'static str> {
    match text {
        "oldest" => Ok(Begin::Oldest),
        "now" => Ok(Begin::Horizon(SystemClock.now())),
        "newest" => Ok(Begin::Newest),
        _ => (text.parse().map(|micros| Begin::Horizon(Timestamp(micros))))
            .map_err(|_| "expected oldest, now, newest, or microseconds since the Unix epoch"),
    }
}

pub async fn run(args: Args) -> Result<()> {
    match Shutdown::on_signals()?.until(follow(&args)).await {
        // A broken pipe is no error: whoever read the output has seen enough.
        Some(Err(error)) if error.downcast_ref().map(io::Error::kind) == Some(ErrorKind::BrokenPipe) => {
            Ok(())
        }
        ended => ended.unwrap_or(Ok(())),
    }
}

async fn follow(args: &Args) -> Result<()> {
    let network = args.membership.listing_in(Arc::new(load_network(&args.network)?)).await;
    let (identity, network) = (args.membership.identity(&network)?, latest(network).await);
    if let Some(folder) = &args.evidence {
        // A folder that cannot be made is better found now than when there is evidence to lose.
        crate::evidence::save(&network, folder, &[])?;
    }
    let options = Options {
        begin: args.from.clone(),
        memory_bytes: (args.memory_mib as usize) << 20,
        scratch: args.scratch.clone().unwrap_or_else(std::env::temp_dir),
        identity,
        resend: !args.no_resend,
        ..Options::default()
    };
    if args.payee.is_some() && !options.sight(&network).is_whole() {
        return Err(membership::needed_for("--payee"));
    }
    let auditor = options.identity.as_ref().map(|key| key.public());
    let mut reader = Reader::start(network.clone(), options);
    let mut out = BufWriter::with_capacity(1 << 20, io::stdout());
    let (mut summary, mut seconds) = (Summary::default(), tokio::time::interval(Duration::from_secs(1)));
    seconds.reset();
    loop {
        tokio::select! {
            events = reader.next() => for event in events?.iter().filter(|event| args.concerns(event)) {
                if let (Event::Evidence(evidence), Some(folder)) = (event, &args.evidence) {
                    crate::evidence::save(&network, folder, &[evidence])?;
                }
                summary.count(event);
                args.print(network.currency(), event, &mut out)?;
            },
            _ = seconds.tick() => {
                let is_listed = auditor.is_none_or(|key| reader.network().is_member(&key));
                ensure!(is_listed, "an amendment has removed this auditor, so it is shown no more payments");
                ensure!(
                    !reader.ask(|core| core.follower.is_shut_out()).await,
                    "the validators now veil payments, as a closed network does for a stranger; get the present network file, give --keys if \
                     you are an auditor, and go on with --from {}",
                    summary.past_perfect
                );
                summary.print(args, &mut out)?;
            }
        }
        out.flush()?;
    }
}

fn print_json(value: &impl Serialize, out: &mut impl Write) -> io::Result<()> {
    serde_json::to_writer(&mut *out, value)?;
    out.write_all(b"\n")
}

impl Args {
    fn concerns(&self, event: &Event) -> bool {
        event
            .seen()
            .zip(self.payee)
            .is_none_or(|(seen, payee)| Audience::Account(payee).gets(&seen.payment().terms))
    }

    fn print(&self, currency: &Currency, event: &Event, out: &mut impl Write) -> io::Result<()> {
        if self.summary
            && (event.seen().is_some() || matches!(event, Event::PastPerfect(_) | Event::Lost(..)))
        {
            return Ok(());
        }
        if self.json {
            return print_json(&Line::from(event), out);
        }
        match event {
            Event::Start(timestamp) => writeln!(out, "start      {}", dates::readable(*timestamp)),
            Event::Pending { seen, .. } => writeln!(out, "pending    {}", describe(currency, seen)),
            Event::Confirmed(seen, timing) => {
                writeln!(out, "confirmed  {}  {}", describe(currency, seen), when(timing))
            }
            Event::Earlier(seen, timing) => {
                writeln!(out, "earlier    {}  {}", describe(currency, seen), when(timing))
            }
            Event::Narrowed(seen, timing) => writeln!(out, "narrowed   {}  {}", seen.id(), when(timing)),
            Event::Lost(id, validator) => writeln!(out, "lost       {id}  by validator {validator}"),
            Event::Contested(seen) => writeln!(out, "contested  {}", describe(currency, seen)),
            Event::Dead(seen, _) => writeln!(out, "dead       {}", describe(currency, seen)),
            Event::Horizon(timestamp) => writeln!(out, "horizon    {}", dates::readable(*timestamp)),
            Event::Gap(validator, gap) => {
                let (until, ms) = (dates::readable(gap.to), gap.to.since(gap.from).as_millis());
                let length =
                    if gap.from == Timestamp::ZERO { String::new() } else { format!(" for {ms} ms") };
                writeln!(out, "gap        validator {validator} was away{length} until {until}")
            }
            Event::Evidence(evidence) => {
                writeln!(out, "EVIDENCE   validator {}: {}", evidence.accused(), evidence.kind())
            }
            // These come hundreds of times a second, so only `--json` prints them. People get the time from the summary.
            Event::PastPerfect(_) => Ok(()),
        }
    }
}

fn describe(currency: &Currency, seen: &Seen) -> String {
    let Some(Payment { terms, .. }) = seen.shown() else { return seen.id().to_string() };
    let (payer, payee) = (terms.payer.to_string(), terms.payee.to_string());
    format!(
        "{}  {} from {payer:.12}… to {payee:.12}…  {:?}",
        seen.id(),
        currency.format(terms.amount),
        terms.reference
    )
}

fn when(timing: &Timing) -> String {
    let max = timing.sway.max.map_or("∞".to_owned(), |max| max.to_string());
    let historical = if timing.historical { ", historical" } else { "" };
    format!("at {} (sway {} to {max}{historical})", dates::readable(timing.timestamp), timing.sway.min)
}

impl Summary {
    fn count(&mut self, event: &Event) {
        match event {
            Event::Pending { .. } => self.pending += 1,
            Event::Confirmed(..) => self.confirmed += 1,
            Event::Dead(..) => self.dead += 1,
            Event::PastPerfect(timestamp) => self.past_perfect = *timestamp,
            _ => {}
        }
    }

    fn print(&mut self, args: &Args, out: &mut impl Write) -> io::Result<()> {
        let past_perfect = self.past_perfect;
        self.lag_ms =
            (past_perfect > Timestamp::ZERO).then(|| SystemClock.now().since(past_perfect).as_millis());
        let summary = std::mem::replace(self, Self { past_perfect, ..Self::default() });
        let Self { pending, confirmed, dead, lag_ms, .. } = summary;
        if args.json {
            return if args.summary { print_json(&summary, out) } else { Ok(()) };
        }
        if args.payee.is_some() && !args.summary {
            return Ok(());
        }
        let point = lag_ms.map_or("not yet known".to_owned(), |lag| format!("{lag} ms ago"));
        writeln!(out, "second     {pending} seen, {confirmed} confirmed, {dead} dead; past-perfect {point}")
    }
}
