// Package tracing shows how one OpenTelemetry trace follows a call through a timer and a message to a sink. The example is a
// test, so that programs which import Keelson need no OpenTelemetry.
package tracing
