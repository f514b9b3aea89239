//! `tallyline verify`: checks a proof, or as much of a statement as it can, with nothing but the network file.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use serde_json::json;
use tallyline_audit::Statement;
use tallyline_paperwork::dates;
use tallyline_protocol::{Account, Network, ProofFile, Receipt, Reference, Release, Terms};
use tallyline_service::amendments::latest_blocking;
use tallyline_service::load_network;

use super::settle::Summary;
use crate::exit::Usage;
use crate::proof_files::{is_statement, read};

#[derive(clap::Args)]
#[command(after_help = "Examples:
  tallyline verify --network net/network.toml --payee tl1qqqj2q7x… --amount 100 --reference lunch paid.receipt && ship
  tallyline verify --network net/network.toml --kind evidence --json fork.evidence
  tallyline verify --network net/network.toml books/statement-000001.json --previous books/statement-000000.json

Exits with 0 if the file is the receipt of a payment, and 1 if it is not. Any other proof passes only if --kind asks for it.
With --payee, --amount or --reference, only a receipt that matches passes. A merchant gives all three, and a new
reference for each order, since the same receipt passes every time that it is shown. Then run
`tallyline wallet accept` on it, which sees it into the archives: until it is there, the bank may not credit it.
It needs no connection, unless the proof is under a key that is newer than the network file. It then asks for amendments.
A statement is checked only as far as it can be without the log. `tallyline settle --check` recomputes it.")]
pub struct Args {
    /// The network file
    #[arg(long)]
    network: PathBuf,
    /// The proof, in binary, hex or base64, or as the API's JSON answer; or a statement
    file: PathBuf,
    /// The kinds that may pass, with commas between them [default: receipt, or statement with --previous]
    #[arg(long, value_delimiter = ',', conflicts_with_all = ["payee", "amount", "reference"])]
    kind: Vec<Kind>,
    #[command(flatten)]
    expected: Expected,
    /// For a statement, also check that it follows this one
    #[arg(long, value_name = "FILE")]
    previous: Option<PathBuf>,
    /// Print the verdict as JSON
    #[arg(long)]
    json: bool,
}

/// What a file can prove. Only the first says that anyone was paid.
#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Kind {
    Receipt,
    Cancel,
    #[value(alias = "death")]
    Dead,
    Release,
    Evidence,
    Statement,
}

impl Kind {
    fn name(self) -> String {
        self.to_possible_value().expect("none is hidden").get_name().to_owned()
    }
}

impl Args {
    fn check_kind(&self, finding: &Explanation) -> Result<()> {
        let usual = [if self.previous.is_some() { Kind::Statement } else { Kind::Receipt }];
        let wanted = if self.kind.is_empty() { &usual[..] } else { &self.kind };
        ensure!(
            wanted.contains(&finding.kind),
            "it is not a {}, and passes only with `--kind {}`. {}",
            if wanted == [Kind::Receipt] { "receipt of a payment" } else { "file of the kind asked for" },
            finding.kind.name(),
            finding.text.lines().next().unwrap_or_default()
        );
        Ok(())
    }
}

/// What the proof must show to have been paid.
#[derive(clap::Args, Default, PartialEq)]
struct Expected {
    /// Pass only a receipt for a payment to this address
    #[arg(long, value_name = "ADDRESS")]
    payee: Option<Account>,
    /// Pass only a receipt for exactly this much, in minor units
    #[arg(long, value_parser = crate::typed::amount)]
    amount: Option<u64>,
    /// Pass only a receipt with exactly this reference
    #[arg(long, value_parser = super::pay::reference)]
    reference: Option<Reference>,
}

impl Expected {
    fn check(&self, finding: Explanation) -> Result<Explanation> {
        if *self == Self::default() {
            return Ok(finding);
        }
        let Some(Terms { payee, amount, reference, .. }) = finding.confirmed else {
            bail!("it is not a receipt. {}", finding.text.lines().next().unwrap_or_default());
        };
        ensure!(self.payee.is_none_or(|wanted| wanted == payee), "its payee is {payee}");
        ensure!(self.amount.is_none_or(|wanted| wanted == amount.0), "its amount is {amount}");
        ensure!(self.reference.is_none_or(|wanted| wanted == reference), "its reference is {reference:?}");
        Ok(finding)
    }
}

/// What a proof showed, for people and for programs.
struct Explanation {
    kind: Kind,
    text: String,
    json: String,
    /// The payment, if the proof is its receipt.
    confirmed: Option<Terms>,
}

pub fn run(args: Args) -> Result<()> {
    let network = load_network(&args.network)?;
    let (bytes, previous) = (read(&args.file)?, args.previous.as_deref().map(read).transpose()?);
    ensure!(
        previous.is_none() || is_statement(&bytes),
        Usage("--previous goes only with a statement".into())
    );
    let judge = || {
        if is_statement(&bytes) {
            statement(&network, &args, &bytes, previous.as_deref())
        } else {
            check(&network, &bytes)
        }
    };
    // Nobody is asked anything unless the proof names a key that the file lacks.
    let (missed, misses) = std::sync::mpsc::channel();
    network.on_unknown_term(move |_| _ = missed.send(()));
    let mut outcome = judge();
    if misses.try_iter().count() > 0 {
        latest_blocking(network.clone().into());
        outcome = judge();
    }
    let retry = outcome.is_err() && misses.try_recv().is_ok();
    let failure = if outcome.is_ok() { "does not show that this bill is paid" } else { "proves nothing" };
    match outcome.and_then(|finding| args.check_kind(&finding).and_then(|()| args.expected.check(finding))) {
        Ok(finding) if args.json => println!("{}", finding.json),
        Ok(finding) => println!("{}", finding.text),
        Err(error) => {
            if args.json {
                println!("{}", json!({"valid": false, "error": format!("{error:#}"), "retry": retry}));
            }
            let advice = if retry {
                "unless an archive that was not heard has the key"
            } else {
                "and checking it again cannot help"
            };
            bail!("{} {failure}, {advice}: {error:#}", args.file.display());
        }
    }
    Ok(())
}

fn check(network: &Network, bytes: &[u8]) -> Result<Explanation> {
    match ProofFile::decode(network, bytes)? {
        ProofFile::Receipt(receipt) => confirmed(network, &receipt),
        ProofFile::Packed(packed) => confirmed(network, &packed.unpack(network)?),
        ProofFile::Death(proof) => {
            let id = proof.verify(network)?.id();
            let text = format!("Dead: payment {id} can never be confirmed. It paid nobody.");
            Ok(Explanation {
                kind: Kind::Dead,
                text,
                json: json!({"valid": true, "kind": "dead", "id": id}).to_string(),
                confirmed: None,
            })
        }
        ProofFile::Evidence(evidence) => {
            let (validator, offence) = (evidence.verify(network)?.validator(), evidence.kind());
            let (holder, term) = (evidence.holder(network).map(|it| &it.name), evidence.term());
            let is_retired = network.terms_of(validator).count() > usize::from(term.0) + 1;
            let text = match holder.map(|name| name.escape_debug()) {
                None => format!(
                    "Evidence: the seat of validator {validator} broke the rules: {offence}. It has changed hands, and this does not show which of its holders is to blame."
                ),
                Some(name) if is_retired => format!(
                    "Evidence: a key of validator {validator} ({name}) broke the rules: {offence}. Its retired key of term {term} is enough for that, so it shows nothing against its present key."
                ),
                Some(name) => format!("Evidence: validator {validator} ({name}) broke the rules: {offence}."),
            };
            let json = json!({"valid": true, "kind": "evidence", "validator": validator, "term": term, "holder": holder, "offence": offence});
            Ok(Explanation { kind: Kind::Evidence, text, json: json.to_string(), confirmed: None })
        }
        ProofFile::Release(proof) => Ok(releasable(network, &proof.verify(network)?)),
        ProofFile::OldRelease(_) => Err(tallyline_protocol::ProofError::OldFormat.into()),
    }
}

fn confirmed(network: &Network, receipt: &Receipt) -> Result<Explanation> {
    let confirmation = receipt.verify(network)?;
    let (id, timestamp, sway) = (confirmation.id(), confirmation.timestamp(), confirmation.sway());
    let terms = &receipt.payment().terms;
    let (payer, payee, amount) = (terms.payer.to_string(), terms.payee.to_string(), terms.amount);
    let (min, max) = (sway.min, sway.max.map_or("∞".to_owned(), |max| max.to_string()));
    let (votes, validators) = (receipt.0.votes().count(), network.quorum().validators());
    let (kind, remark) = if payer == payee {
        (Kind::Cancel, " It is a cancel, which pays nobody.")
    } else {
        (Kind::Receipt, "")
    };
    let text = format!(
        "Confirmed: payment {id} is final.{remark}
  amount     {}
  from       {payer}
  to         {payee}
  reference  {:?}
  votes      {votes} of {validators}
  time       {}
  timestamp  {timestamp} (sway {min} to {max})",
        network.currency().format(amount),
        terms.reference,
        dates::readable(timestamp)
    );
    let json = json!({
        "valid": true, "kind": kind.name(), "id": id, "payer": payer, "payee": payee, "amount": amount,
        "offset": terms.offset, "reference": terms.reference, "votes": votes,
        "timestamp": timestamp, "min": sway.min, "max": sway.max,
    });
    Ok(Explanation { kind, text, json: json.to_string(), confirmed: Some(*terms) })
}

fn releasable(network: &Network, release: &Release) -> Explanation {
    let (account, amount, ranges) =
        (release.account().to_string(), release.points().amount(), release.points().ranges());
    let money = network.currency().format(amount);
    let points: Vec<_> = ranges.iter().map(|range| format!("{} up to {}", range.start, range.end)).collect();
    let text = format!(
        "Releasable: this money can never be paid to anyone else.
  amount   {money}
  account  {account}
  points   {}
Its bank gives each point back once. The proof does not say whether it has.",
        points.join(", ")
    );
    let json =
        json!({"valid": true, "kind": "release", "account": account, "amount": amount, "points": ranges});
    Explanation { kind: Kind::Release, text, json: json.to_string(), confirmed: None }
}

fn statement(network: &Network, args: &Args, bytes: &[u8], previous: Option<&[u8]>) -> Result<Explanation> {
    let verify = |bytes| {
        let statement: Statement = serde_json::from_slice(bytes).context("this is not a statement")?;
        anyhow::Ok(statement.verify(network).map(|()| statement)?)
    };
    let statement = verify(bytes)?;
    let mut checked =
        vec!["its hash", "the signatures of its cut", "its receipts", "that its positions sum to zero"];
    let mut unchecked = vec!["which payments it holds", "that its positions are those of the log"];
    if let Some(previous) = previous {
        statement.verify_follows(network, &verify(previous).context("the previous statement")?)?;
        checked.push("that it names the previous statement, and no head goes back");
    } else if statement.number > 0 {
        unchecked.push("that it follows the previous statement (give that with --previous)");
    }

    let folder = args.file.parent().filter(|folder| *folder != Path::new("")).unwrap_or(Path::new("."));
    let recheck = format!(
        "tallyline settle --network {} --statements {} --check",
        args.network.display(),
        folder.display()
    );
    let Statement { number, hash, payments, positions, .. } = &statement;
    let text = format!(
        "Statement {number} is consistent, but has NOT been recomputed.
  hash         {hash}
  payments     {payments}, it says
  checked      {}
  not checked  {}
Nobody signs a statement, so one with false figures can get this far. Compare the hash with one that you trust, or run:
  {recheck}",
        checked.join("; "),
        unchecked.join("; ")
    );
    let summary = json!({
        "valid": true, "kind": "statement", "recomputed": false, "number": number, "hash": hash,
        "payments": payments, "checked": checked, "not_checked": unchecked, "recheck": recheck,
    });
    Ok(Explanation {
        kind: Kind::Statement,
        text,
        json: serde_json::to_string(&Summary { summary, positions })?,
        confirmed: None,
    })
}

#[cfg(test)]
mod tests {
    use tallyline_protocol::Bundle;
    use tallyline_protocol::sample::Sample;

    use super::*;

    #[test]
    fn json_tells_a_cancel_from_a_receipt() {
        let sample = Sample::new(1, 6);
        for (payee, kind) in [(1, "receipt"), (0, "cancel")] {
            let bundle = Bundle::new(&sample.network, vec![sample.payment(0, payee, 0, 1)]);
            let said = confirmed(&sample.network, &sample.receipt(&bundle, 0)).unwrap().json;
            assert_eq!(said.parse::<serde_json::Value>().unwrap()["kind"], kind);
        }
    }
}
