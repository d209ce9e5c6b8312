# From the repository root: docker build -f deploy/Dockerfile --build-arg VERSION=v0.6.0 -t keelson:v0.6.0 .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG VERSION
RUN mkdir /data && CGO_ENABLED=0 go build -tags grpcnotrace -trimpath -buildvcs=false -o /keelson \
    -ldflags "-s -w -X github.com/dilworth-freight/keelson/internal/base/version.release=${VERSION}" ./cmd/keelson
RUN CGO_ENABLED=0 go -C tools/migrate build -trimpath -buildvcs=false -o /keelson-migrate \
    -ldflags "-s -w -X github.com/dilworth-freight/keelson/internal/base/version.release=${VERSION}" .

# Docker empties a container's /dev/shm at each restart. Run a server with -v /dev/shm:/dev/shm to keep its memory mark.
FROM scratch
COPY --from=build /keelson /keelson-migrate /usr/local/bin/
# Backups to S3 use HTTPS.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build --chown=65532:65532 /data /data
USER 65532:65532
ENV KEELSON_DATA_DIR=/data/keelson
VOLUME /data
EXPOSE 7400 7401 7410 7411
ENTRYPOINT ["/usr/local/bin/keelson"]
