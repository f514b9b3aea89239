//! `tallyline amendment`: changes banks, nodes, keys and validators' operators while the network runs.
//!
//! Anyone proposes a file, each validator's operator signs a copy, and anyone publishes the copies.

mod draft;

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::join_all;
use serde_json::json;
use tallyline_api::archive::Amended;
use tallyline_link::connect;
use tallyline_protocol::wire::{MAX_FRAME_BYTES, ToValidator};
use tallyline_protocol::{Network, NotAgreed, SignedAmendment, SignedDraft, ValidatorInfo, pasted};
use tallyline_service::amendments::{Amendments, collect_signatures};
use tallyline_service::{Clock, NodeConfig, SystemClock, client, load_network, write_atomic};
use tokio::time::timeout;

use self::draft::{DraftArgs, describe};
use super::network::PublicPart;
use crate::exit::Usage;
use crate::result_file::{Kind, ResultFile};

/// A connection, a check and a sync, at a node on the other side of the world.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Signing waits for several syncs on two disks, behind those of the log.
const SIGNING_TIMEOUT: Duration = Duration::from_secs(60);
const NOT_SIGNED: &str =
    "the witness did not answer, or another process holds the lock on `amendments`, so nothing was signed";

pub const EXAMPLES: &str = "Examples:
  tallyline amendment propose --network network.toml --add west/public.toml --out draft.json
  tallyline amendment propose --network network.toml --suspend 3 --out draft.json
  tallyline amendment propose --network network.toml --add west/public.toml --role gateway --out draft.json
  tallyline amendment propose --network network.toml --bank-key 3 --new-keys new.key --overlap-s 604800 --out draft.json
  tallyline amendment new-key --config validator.toml --out draft.json
  tallyline amendment hand-over --config validator.toml --to east/public.toml --out draft.json
  tallyline amendment sign --config validator.toml draft.json --out north.json
  tallyline amendment publish --network network.toml signed/*.json
  tallyline amendment fetch --network network.toml";

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
    /// Print the result as JSON
    #[arg(long, global = true)]
    json: bool,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Write a draft for the validators' operators to sign
    Propose(DraftArgs),
    /// Make a validator's next keys, and write a draft for them that has its own signature
    NewKey {
        /// The validator's config file
        #[arg(long)]
        config: PathBuf,
        /// The draft to write
        #[arg(long)]
        out: PathBuf,
    },
    /// Write a draft that gives a validator's seat to a new operator, with its own signature. That cannot be withdrawn or replaced
    HandOver {
        /// The validator's config file
        #[arg(long)]
        config: PathBuf,
        /// The newcomer's public part, from `member init`
        #[arg(long, value_name = "FILE")]
        to: PathBuf,
        /// The draft to write
        #[arg(long)]
        out: PathBuf,
    },
    /// Sign a draft with a validator's key, once its witness has recorded that. Read the draft first
    Sign {
        /// The validator's config file
        #[arg(long)]
        config: PathBuf,
        /// The draft, with any signatures that it has so far. If this validator's is among them, it is only recorded
        draft: PathBuf,
        /// Where to write the signed copy [default: over the draft]
        #[arg(long)]
        out: Option<PathBuf>,
        /// For how long the signature counts. A draft that is not published by then lapses
        #[arg(long, value_name = "S", default_value_t = 7 * 86_400)]
        valid_s: u32,
    },
    /// Join the signed copies, and give the amendment to every validator and archive. It is safe to repeat
    Publish {
        /// The network file
        #[arg(long)]
        network: PathBuf,
        /// The signed copies
        #[arg(required = true)]
        copies: Vec<PathBuf>,
    },
    /// Write the amendments that the archives hold into a network file. Its id stays the same
    Fetch {
        /// The network file
        #[arg(long)]
        network: PathBuf,
    },
}

pub async fn run(Args { step, json }: Args) -> Result<()> {
    match step {
        Step::Propose(options) => {
            let network = latest(&options.network).await?;
            let draft = SignedAmendment { amendment: options.draft(&network)?, signatures: Vec::new() };
            network.check_signatures(&draft)?;
            write(&network, &draft.into(), &options.out, json)
        }
        Step::NewKey { config, out } => {
            let config = tallyline_validator::Config::load(&config)?;
            check_user(&config, "sign")?;
            let network = latest(&config.network).await?;
            let draft = timeout(SIGNING_TIMEOUT, tallyline_validator::propose_key(&config, &network));
            write(&network, &draft.await.context(NOT_SIGNED)??.into(), &out, json)?;
            eprintln!(
                "Once it is published, move {} over {}, and restart the validator.",
                config.next_keys().display(),
                config.keys.display()
            );
            Ok(())
        }
        Step::HandOver { config, to, out } => {
            let config = tallyline_validator::Config::load(&config)?;
            check_user(&config, "sign")?;
            let PublicPart { validators, .. } = PublicPart::load(&to)?;
            let [newcomer] = <[_; 1]>::try_from(validators)
                .map_err(|_| Usage(format!("{} must have exactly one validator", to.display())))?;
            let network = latest(&config.network).await?;
            let draft =
                timeout(SIGNING_TIMEOUT, tallyline_validator::propose_handover(&config, &network, &newcomer));
            write(&network, &draft.await.context(NOT_SIGNED)??.into(), &out, json)?;
            eprintln!(
                "Keep the validator and its witness running. Once this is published, the validator halts; then give the newcomer a copy of {}.",
                config.data.display()
            );
            Ok(())
        }
        Step::Sign { config, draft, out, valid_s } => {
            let config = tallyline_validator::Config::load(&config)?;
            check_user(&config, "sign")?;
            let network = latest(&config.network).await?;
            let mut signed = read(&network, &draft)?;
            let until = SystemClock.now() + Duration::from_secs(valid_s.into());
            let signing = tallyline_validator::sign_amendment(&config, &network, &mut signed, until);
            timeout(SIGNING_TIMEOUT, signing).await.context(NOT_SIGNED)??;
            write(&network, &signed, &out.unwrap_or(draft), json)
        }
        Step::Publish { network, copies } => {
            let network = tallyline_service::amendments::latest(Arc::new(load_network(&network)?)).await;
            let signed = complete(&network, join(&network, &copies)?).await?;
            network.is_superseded_by(&signed)?;
            publish(&network, &signed, json).await
        }
        Step::Fetch { network: path } => {
            let amendments = Amendments::new(Arc::new(load_network(&path)?));
            let is_whole = amendments.catch_up().await;
            write_atomic(&path, amendments.network().to_toml())
                .with_context(|| path.display().to_string())?;
            ensure!(
                is_whole,
                "no archive gave its amendments in full, so the file may lack some: each is out of reach or catching up"
            );
            super::network::show(&path, json)
        }
    }
}

/// Signing and taking over write in the validator's folder, and what root makes there the validator's own user cannot change, or even read.
pub(super) fn check_user(config: &tallyline_validator::Config, verb: &str) -> Result<()> {
    let found =
        [&config.data, &config.keys].into_iter().find_map(|path| Some((path, path.metadata().ok()?.uid())));
    match found {
        Some((path, owner)) if owner != 0 && rustix::process::geteuid().is_root() => bail!(Usage(format!(
            "{} belongs to user {owner}, who could not use the files that root would leave; {verb} as that user, with `sudo -u '#{owner}'`",
            path.display()
        ))),
        _ => Ok(()),
    }
}

async fn latest(network: &Path) -> Result<Arc<Network>> {
    let amendments = Amendments::new(Arc::new(load_network(network)?));
    if !amendments.catch_up().await {
        eprintln!("No archive gave its amendments in full, so there may be later ones than are known here.");
    }
    Ok(amendments.network())
}

fn read(network: &Network, path: &Path) -> Result<SignedDraft> {
    let bytes = std::fs::read(path).map_err(|error| Usage(format!("{}: {error}", path.display())))?;
    let signed: SignedDraft = serde_json::from_slice(&pasted::file(&bytes))
        .with_context(|| format!("{} is not an amendment", path.display()))?;
    signed.check(network).with_context(|| path.display().to_string())?;
    Ok(signed)
}

fn write(network: &Network, signed: &SignedDraft, path: &Path, json: bool) -> Result<()> {
    ResultFile::write_to(path, Kind::Draft, (serde_json::to_string_pretty(signed)? + "\n").as_bytes())
        .with_context(|| path.display().to_string())?;
    let (amendment, has, needs) =
        (&signed.amendment, signed.supporters_at(SystemClock.now()), network.quorum().size());
    if json {
        println!(
            "{}",
            json!({"amendment": amendment, "digest": amendment.digest(), "signatures": has, "quorum": needs})
        );
    } else {
        println!(
            "{}\n{} has {has} of the {needs} signatures that it needs.",
            describe(network, amendment),
            path.display()
        );
    }
    Ok(())
}

fn join(network: &Network, copies: &[PathBuf]) -> Result<SignedDraft> {
    let mut joined = read(network, &copies[0])?;
    for path in copies {
        let copy = read(network, path)?;
        ensure!(
            copy.amendment == joined.amendment,
            "{} is not the amendment in {}",
            path.display(),
            copies[0].display()
        );
        joined.merge(copy);
    }
    Ok(joined)
}

/// Has the running validators sign what their operators have agreed to.
async fn complete(network: &Network, mut draft: SignedDraft) -> Result<SignedAmendment> {
    if draft.signatures.len() >= network.signatures_needed(&draft.amendment) {
        return Ok(draft.signed());
    }
    // Whether it has lapsed is for the validators' clocks to say, and one of them may have it in effect.
    if let Err(NotAgreed::Unfit(error)) = draft.check_agreed(network, SystemClock.now()) {
        bail!(error);
    }
    if let Some(signed) = network.in_effect(&draft.amendment) {
        return Ok(signed.clone());
    }
    collect_signatures(network, &mut draft).await.map_err(|refusals| {
        for (index, reason) in refusals {
            eprintln!("validator {index} did not take it: {}", reason.escape_debug());
        }
        anyhow!("too few validators have taken it. If any has, the archives will put it into effect if a quorum is up before it lapses")
    })
}

async fn publish(network: &Network, signed: &SignedAmendment, json: bool) -> Result<()> {
    let (http, file) = (client::new()?, network.file());
    let to_archives = file.archives.iter().map(async |archive| {
        let request = http.post(format!("{}/v1/amendments", archive.http)).json(signed);
        anyhow::Ok(client::call::<Amended>(request, REQUEST_TIMEOUT).await?.version)
    });
    let to_validators = network.validators().map(async |(index, validator)| {
        let answer = timeout(REQUEST_TIMEOUT, give(validator, signed)).await;
        // Whoever votes for that seat from now on has the amendment, and its last holder may halt before it has answered.
        if signed.amendment.seat_handed_over() == Some(index) {
            return Ok(signed.amendment.version);
        }
        answer.unwrap_or_else(|_| bail!("no answer; it or its witness is down"))
    });
    let (archives, validators) = tokio::join!(join_all(to_archives), join_all(to_validators));
    let version = signed.amendment.version;
    let took = |role, answers: Vec<Result<u32>>| {
        let took = answers.iter().enumerate().filter(|(index, answer)| {
            match answer {
                Ok(newest) if *newest > version => {
                    eprintln!("{role} {index} says that version {newest} has replaced it")
                }
                Ok(_) => return true,
                Err(error) => {
                    eprintln!("{role} {index} did not take it: {}", error.to_string().escape_debug())
                }
            }
            false
        });
        took.count()
    };
    let (archives, validators) = (took("archive", archives), took("validator", validators));
    if json {
        println!(
            "{}",
            json!({"amendment": signed.amendment, "validators": validators, "archives": archives})
        );
    } else {
        let (all_validators, all_archives) = (file.validators.len(), file.archives.len());
        println!("{}", describe(network, &signed.amendment));
        println!(
            "{validators} of {all_validators} validators and {archives} of {all_archives} archives have it in effect."
        );
    }
    ensure!(validators >= network.quorum().size(), "too few validators have it in effect");
    ensure!(
        archives > 0 || file.archives.is_empty(),
        "no archive has it, for the nodes that missed it; publish it again"
    );
    Ok(())
}

/// Returns its topic's newest version at that validator.
async fn give(validator: &ValidatorInfo, signed: &SignedAmendment) -> Result<u32> {
    let (mut receiver, mut sender) =
        connect(&validator.address, &validator.link_key, None, MAX_FRAME_BYTES).await?.split();
    sender.send(&ToValidator::Amend(Box::new(signed.clone()))).await?;
    receiver.next::<Result<u32, String>>().await?.map_err(|reason| anyhow!(reason))
}
