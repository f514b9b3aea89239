//! The tests of cold storage, once more against a real S3 server: SeaweedFS, on this machine.

use std::fs::File;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::shell::{command, run, succeeds, target};

const SEAWEEDFS: &str = "seaweedfs=4.18";
const READY_WITHIN: Duration = Duration::from_secs(120);
const USER: &str = "tallyline";
const PASSWORD: &str = "only-for-tests";

struct Server(Child);

pub fn test() -> Result<()> {
    let weed = target().join("seaweedfs/bin/weed");
    if !weed.exists() {
        if !succeeds("micromamba --version") {
            eprintln!("NOT RUN: this step needs micromamba, with which it installs SeaweedFS");
            return Ok(());
        }
        let mut install =
            command(&format!("micromamba create --yes --channel conda-forge {SEAWEEDFS} --prefix"));
        run(install.arg(target().join("seaweedfs")))?;
    }
    // A loopback address of this process's own. So are the ports, since the server names sockets in /tmp after them.
    let ([_, high, middle, low], folder) = (std::process::id().to_be_bytes(), tempfile::tempdir()?);
    let ip = format!("127.{}.{middle}.{low}", 64 + high);
    let [master, volume, filer, s3] = [0, 1, 2, 3].map(|it| 2000 + 4 * (std::process::id() % 2000) + it);
    let endpoint = format!("http://{ip}:{s3}");
    let keys =
        [("AWS_ACCESS_KEY_ID", USER), ("AWS_SECRET_ACCESS_KEY", PASSWORD), ("AWS_REGION", "us-east-1")];
    let options = format!(
        "server -dir=. -ip={ip} -master.telemetry=false -master.volumeSizeLimitMB=256 -volume.max=64 -s3 -s3.port.iceberg=0 \
         -master.port={master} -volume.port={volume} -filer.port={filer} -s3.port={s3} -filer.localSocket=filer.sock -s3.localSocket=s3.sock"
    );
    let (log, mut weed) = (folder.path().join("log"), Command::new(weed));
    weed.args(options.split(' ')).current_dir(&folder).envs(keys).stderr(File::create(&log)?);
    let (mut server, began) = (Server(weed.spawn()?), Instant::now());
    let put = format!(
        "curl --fail --max-time 20 --noproxy * --aws-sigv4 aws:amz:us-east-1:s3 --user {USER}:{PASSWORD} -X PUT"
    );
    while !succeeds(&format!("{put} {endpoint}/tests")) {
        let is_starting = server.0.try_wait()?.is_none() && began.elapsed() < READY_WITHIN;
        ensure!(is_starting, "SeaweedFS did not start:\n{}", std::fs::read_to_string(&log)?);
        std::thread::sleep(Duration::from_millis(200));
    }
    // Those that are skipped use a folder whatever they are told.
    let skipped = "storage_that_hangs no_period_leaves gives_an_error new_place is_late link_ends short_file storage_that_it_names";
    let archive = format!("archive -- cold:: --skip {}", skipped.replace(' ', " --skip "));
    for tests in ["cold", &archive] {
        let mut test = command(&format!("cargo test --workspace --test {tests}"));
        test.envs(keys).env("AWS_ENDPOINT", &endpoint).env("NO_PROXY", &ip);
        run(test.env("COLD_PLACE", "s3://tests/cold"))?;
    }
    Ok(())
}

impl Drop for Server {
    fn drop(&mut self) {
        let _already_ended = self.0.kill().and_then(|()| self.0.wait());
    }
}
