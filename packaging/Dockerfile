# Build it in an unpacked release, or in the folder that make release leaves in dist/:
#
#   docker build --file packaging/Dockerfile --tag REGISTRY/picket:VERSION .
#
# The base has no shell. It adds the public CAs, for an archive's bucket or an embedding endpoint.
ARG BASE=gcr.io/distroless/static-debian12:nonroot
FROM ${BASE}
COPY picket LICENSE /
USER 65532:65532
ENTRYPOINT ["/picket"]
