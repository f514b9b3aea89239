//! `cargo install` resolves versions afresh, and Commonware's crates of different releases do not build together.

#[test]
fn every_commonware_crate_in_the_lock_file_is_pinned_to_that_version() {
    let parse = |text: &str| text.parse::<toml::Table>().unwrap();
    let (lock, own) = (parse(include_str!("../../../Cargo.lock")), parse(include_str!("../Cargo.toml")));
    let workspace = &parse(include_str!("../../../Cargo.toml"))["workspace"];
    let packages = lock["package"].as_array().unwrap().iter();
    let locked = packages.map(|it| (it["name"].as_str().unwrap(), it["version"].as_str().unwrap()));
    let family: Vec<_> = locked.filter(|(name, _)| name.starts_with("commonware-")).collect();
    assert!(!family.is_empty());
    for (name, version) in family {
        assert!(
            own["dependencies"].get(name).is_some(),
            "{name} is not a dependency, so its pin binds nothing"
        );
        assert_eq!(workspace["dependencies"][name]["version"].as_str(), Some(&*format!("={version}")));
    }
}
