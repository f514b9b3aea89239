//! `tallyline verify`: checks a proof with nothing but the network file.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use serde_json::{Value, json};
use tallyline_protocol::{Network, ProofFile, Receipt};
use tallyline_service::load_network;

use crate::exit::Usage;

/// Far above any honest proof. A longer file is cut short here, and then fails to decode.
const MAX_PROOF_BYTES: u64 = 64 << 20;

#[derive(clap::Args)]
#[command(after_help = "Examples:
  tallyline verify --network net/network.toml paid.receipt
  tallyline verify --network net/network.toml --json fork.evidence

Exits with 0 if the proof holds, and 1 if it does not. Read what it proves: a proof of death holds too.
A statement rests on the whole log, so it is rechecked by `tallyline settle --check`.")]
pub struct Args {
    /// The network file
    #[arg(long)]
    network: PathBuf,
    /// The receipt, proof of death or evidence
    file: PathBuf,
    /// Print the verdict as JSON
    #[arg(long)]
    json: bool,
}

/// What a proof showed, for people and for programs.
struct Finding {
    text: String,
    json: Value,
}

pub fn run(args: Args) -> Result<()> {
    let network = load_network(&args.network)?;
    match check(&network, &read(&args.file)?) {
        Ok(finding) if args.json => println!("{}", finding.json),
        Ok(finding) => println!("{}", finding.text),
        Err(error) => {
            if args.json {
                println!("{}", json!({"valid": false, "error": error.to_string(), "retry": false}));
            }
            bail!("{} proves nothing, and checking it again cannot help: {error}", args.file.display());
        }
    }
    Ok(())
}

fn read(path: &Path) -> Result<Vec<u8>, Usage> {
    let mut bytes = Vec::new();
    let read = File::open(path).and_then(|file| file.take(MAX_PROOF_BYTES).read_to_end(&mut bytes));
    read.map(|_| bytes).map_err(|error| Usage(format!("{}: {error}", path.display())))
}

fn check(network: &Network, bytes: &[u8]) -> Result<Finding> {
    match ProofFile::decode(network, bytes)? {
        ProofFile::Receipt(receipt) => confirmed(network, &receipt),
        ProofFile::Death(proof) => {
            let id = proof.verify(network)?.id();
            let text = format!("Dead: payment {id} can never be confirmed. It paid nobody.");
            Ok(Finding { text, json: json!({"valid": true, "kind": "dead", "id": id}) })
        }
        ProofFile::Evidence(evidence) => {
            let (validator, offence) = (evidence.verify(network)?.validator(), evidence.kind());
            let name = network.validator(validator).map_or("", |validator| &validator.name);
            let text = format!("Evidence: validator {validator} ({name}) broke the rules: {offence}.");
            let json = json!({"valid": true, "kind": "evidence", "validator": validator, "offence": offence});
            Ok(Finding { text, json })
        }
    }
}

fn confirmed(network: &Network, receipt: &Receipt) -> Result<Finding> {
    let confirmation = receipt.verify(network)?;
    let (id, timestamp, sway) = (confirmation.id(), confirmation.timestamp(), confirmation.sway());
    let terms = &receipt.payment().terms;
    let (payer, payee, amount) = (terms.payer.to_string(), terms.payee.to_string(), terms.amount);
    let (min, max) = (sway.min, sway.max.map_or("∞".to_owned(), |max| max.to_string()));
    let (votes, validators) = (receipt.0.votes().count(), network.quorum().validators());
    let text = format!(
        "Confirmed: payment {id} is final.
  amount     {amount}
  from       {payer}
  to         {payee}
  reference  {:?}
  votes      {votes} of {validators}
  timestamp  {timestamp} (sway {min} to {max})",
        terms.reference
    );
    let json = json!({
        "valid": true, "kind": "receipt", "id": id, "payer": payer, "payee": payee, "amount": amount,
        "offset": terms.offset, "reference": terms.reference, "votes": votes,
        "timestamp": timestamp, "min": sway.min, "max": sway.max,
    });
    Ok(Finding { text, json })
}
