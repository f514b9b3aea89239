# From the top of the repository: docker build -f deploy/Dockerfile -t tallyline .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --profile dist --locked --package tallyline

FROM debian:bookworm-slim
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates curl \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --system --uid 710 tallyline \
    && install --directory --owner tallyline --mode 700 /var/lib/tallyline /var/lib/tallyline/bank-mirror
COPY --from=build /source/target/dist/tallyline /usr/local/bin/
USER 710
ENTRYPOINT ["tallyline"]
CMD ["demo"]
