# The documented Android build failed

Found by a model that read and ran the documents.

## How it showed, and why

| fault | cause | fix |
| --- | --- | --- |
| `gomobile bind` exited 1 | go.mod lacked golang.org/x/mobile, and nothing said how to get `gobind` | Both are tools of the module, and `go install tool` gets them |
| `config.ageLimit = Mobile.NoAgeLimit` can't compile | An untyped constant binds as a `long` | It is an `int32` |
| An app never heard that its tablet had stopped | Only `Stop` gave the cause | `Await` |
| By reading, an app made as described plays no Widevine | The manual left out WebView's permission, and two of ExoPlayer's settings | It has them |

The newest x/mobile would have raised x/net, x/sys and x/crypto for every program, so go.mod has one that raises none of those.

## What was run

Neither Debian's main archive nor conda-forge had an NDK, so `gomobile bind` stopped at "could not locate Android SDK", and no `.aar` was made.
Its other steps were run by hand for linux/amd64: `gobind`, `javac` on its classes, and a shared library from its Go and C, with the JDK's `jni.h` and a stand-in for Android's log.
The manual's Kotlin compiled against those and three stand-in classes. On the JVM it enrolled with a real origin, started, listed the titles and stopped.

A second search found no SDK platform in either, as we could reach them. Debian 12's `android-sdk` has only build and platform tools, and the `android-sdk-platform-23` that it suggests is absent.

## Cost

The test builds `gobind`, in a few seconds.

## Test

`TestThePackageBindsToJava` and `TestAnAppHearsWhyItsTabletHasStopped`, in tablet/mobile.
