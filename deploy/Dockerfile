# From the repository's root: docker build -f deploy/Dockerfile -t tandem:dev .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o bin/tandem ./cmd/tandem
RUN mkdir /data

# With --target vllm. The version must be that in engine/vllm/pyproject.toml.
FROM vllm/vllm-openai:v0.36.0 AS vllm
COPY engine/vllm /tmp/tandem-vllm
# --no-deps keeps the versions that the image has chosen.
RUN uv pip install --system --no-cache --no-deps /tmp/tandem-vllm cbor2 psutil && rm -r /tmp/tandem-vllm
COPY --from=build /source/bin/tandem /usr/local/bin/tandem
COPY --from=build --chown=65532:65532 /data /var/cache/tandem
ENV HOME=/var/cache/tandem USER=tandem
WORKDIR /var/cache/tandem
USER 65532:65532
ENTRYPOINT ["/usr/local/bin/tandem"]

FROM scratch
# For an object store or an upstream server on HTTPS.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /source/bin/tandem /usr/local/bin/tandem
COPY --from=build --chown=65532:65532 /data /var/lib/tandem
USER 65532:65532
ENTRYPOINT ["/usr/local/bin/tandem"]
