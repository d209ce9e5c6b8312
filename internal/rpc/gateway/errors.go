package gateway

import (
	"errors"
	"fmt"
	"strings"
)

// maxErrorBytes fits a handler's error of 2 KiB with its context. gRPC sends a message in a header, at up to three bytes
// for one, and its clients accept 8 KiB of headers.
const maxErrorBytes = 2400

// shortenError makes the message of err valid UTF-8, and removes the middle of a long one. Messages quote the input, and
// state the cause before or after it. It also removes outer spaces: HTTP/2 forbids them in a header, and Node.js drops that.
func shortenError(err error) error {
	if err == nil {
		return nil
	}
	message := strings.Trim(err.Error(), " ")
	if omittedBytes := len(message) - maxErrorBytes; omittedBytes > 0 {
		message = fmt.Sprintf("%s[%d bytes omitted]%s", message[:maxErrorBytes/2], omittedBytes, message[len(message)-maxErrorBytes/2:])
	}
	return errors.New(strings.ToValidUTF8(message, "?"))
}
