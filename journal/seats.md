# Seats

## The problem

A bus has one antenna and one modem, so one daemon must serve all its passengers. It had one set of views and bookmarks, and trusted whoever reached its port:
on the bus's network any phone read and erased the others' bookmarks, ended their views by opening 64, and could clear the route.
Phones need HTTPS for DRM, and an older iPhone has no MediaSource, so the page played nothing there.

## Who is asking

It is decided in `server/asker.go`, and a handler is handed one seat by the table in `server/routes.go`. A row that names no access is the operator's.

| way to tell seats apart | why it lost, or won |
| --- | --- |
| The address | Phones behind the bus's router have one, and DHCP gives a leaver's to the next passenger, with the bookmarks |
| A header | A native HLS player sends none of ours |
| The key in every URL | It works for every player, but a passenger who shares the page's address gives the seat away, and a reload after the QR code is scanned again loses it. **Kept for fixed screens and apps**, as `/seats/KEY/` |
| A cookie | **Chosen.** Browsers, ffmpeg and most HTTP libraries keep one with no help |
| A view's ID alone | It has 130 random bits, but a URL gets copied. A player with no cookie must also come from an address that the seat has used. Such a request is never given a cookie, which would replace its page's |

- **Loopback stays one seat, whatever its cookies.** A kiosk's browser forgets its cookies at each boot, and must find its bookmarks. The price is that several screens on the box itself need keys.
- **The box's own address on the bus is not the operator's.** It would have kept a local script working with `--listen 10.0.0.1`. But it would make every client of a port forwarder the operator, with no way round. The tablet opens loopback as well instead.
- **`SameSite=Lax`, not `Strict`.** With Strict, a portal's link arrives with no cookie, and the answer would replace the passenger's key.
- **A wrong first version** took any request without the server's context for the program's own, so that `httptest.NewRequest` kept working. A middleware that replaces the context would then have made everybody the operator. Now only `RemoteAddr` counts, and four tests name loopback.
- **The prefix is not stripped.** The port's keeper puts a cut request to the next daemon as it was seen, so each pattern is registered twice.

What else told one seat about another:

| what | now |
| --- | --- |
| A report on an unknown view made a count under any ID, so also another seat's | A passenger gets 410, as for a view that never was. That loses the last seconds of a view that was ended under its player |
| The list was sifted for one age limit at a time, and the next episode went by the last that was shown | One list for each limit, and the view's own limit chooses |
| A manifest's file went with one seat's last view of it | It is counted across seats |
| The meter's file kept 1,024 ended views with their titles | A passenger's goes with the view |
| A chunk that is held comes at once | It stays so: that is what sharing is for. It names no seat |

The list's `ETag` depends only on the list and the asker's own limit.

## Leaving

A forgotten seat came back with the next bookmark of the film that still played, so a fixed screen showed it to the next passenger. A seat's own history ID would not do: the page reads the ID before it has a seat,
and a film that was paused for two hours would lose its bookmarks. So only a request to forget draws a new ID for the key, and `seats.left` keeps those.

## Floods

Nothing proves that a new key is a new passenger. So the rules protect who came first, and among the rest weigh addresses.

| rule for a full table | what a flood does |
| --- | --- |
| Refuse | 256 requests shut the box for two hours |
| Forget the least recently seen | It erases every phone that is asleep |
| Forget the newest | It erases each real newcomer with its next request |
| Keep those that have played | Playing is cheap to fake, and a passenger who has only set an age limit is lost |
| **Keep the older half; of the rest, forget an idle one from the address that has most** | It turns over its own seats |

These were reasoned, and only the last was built. Looking at the page takes no seat, and opening a title takes no turn: only asking for a view's file does.
A turn lasts as long as it has been used, from 10 s to 2 minutes, so a glance frees it soon and a tunnel doesn't.

Opening a title takes no turn, and its view stayed in memory for a minute. So 128 new seats that each opened another film of two hours took the daemon from 75 to 535 MB. Now only eight seats without a turn keep theirs.

A restart first gave turns by when the views' files were written, so 40 seats that had only opened a title shut out those who were watching. The seat's file now says whether it has one.

One allowance for each address let a flood behind the bus's router stop a passenger from choosing the next film. So a seat has its own as well.
A flood that shares the newcomers' address, or has 40 of its own, can still take the free turns. Only the Wi-Fi knows stations apart.

## Counts

The origin bounds a device at 40 seats. That was untrue both ways: nothing kept a 41st from playing, and one passenger could book 30 s with each new view and 60 s with each made-up ID, using up the box's allowance for all.
Now 40 seats have turns, and each seat has one credit for all its views. In the test, 30 views that each report 3,000 s count 120 s and twice the time taken, where their own bounds allow 900.

That still left seats free to count. On real processes, one address booked 11,671 s in 10 s with 127 new seats and no chunk, since a report needs no turn.

| way to bound that | why it lost, or won |
| --- | --- |
| Refuse a report without a turn | A turn costs one request, and `DELETE /seat` frees it. A full box would lose honest last seconds |
| One credit for the box | A flood would use up the honest seats' time |
| **A seat earns during its turns, and the rest comes from one reserve** | A flood can empty only the reserve. An honest page needs none, and a player that reads ahead then loses that much |

In the test, 256 seats in turn counted 30,720 s before, and now under 40 seats' bound of about 5,000. Whoever holds all 40 turns can still count as 40 passengers.
A restart also gave each seat an hour's credit, so one that kept seeking in new views counted 6,015 s in 110 s with two restarts. The credits are now in the meter's file, and cost no write of their own.

A device could state its seats, so that a lone tablet is held to one. That was left out: the number is the device's own word, and its own seat may have several screens.

**One save for all who wait.** Each count saved the meter under one lock. With 40 seats that report every 4 s, and 150 ms added to each write as on a poor SD card, the queue grew without end. Three runs of 20 s each, alternately:

| | median wait | longest | writes |
| --- | --- | --- | --- |
| A save each | 8.0 to 8.3 s | 12.4 to 15.0 s | 400 |
| A shared save | 0.24 to 0.25 s | 0.32 to 0.38 s | 240 to 256 |

## HTTPS

It is a second port, on which nobody is the operator. The files are read every 2 s, which needs no signal and no hook in an ACME client.
The keeper holds that port, but no answer on it: the next daemon lacks the connection's keys, and the zeros that keep ffmpeg waiting would have gone past TLS and broken it.
Kernel TLS would leave the keys in the socket, but Go's library doesn't use it.

## The page

Chromium has its own HLS now, so deleting `MediaSource` tests that path. It showed one fault: a browser pauses a film that has failed, which the page took for the passenger's wish, so the film never went on.
Safari has not been run, and nor has the choice of sound and subtitles by native HLS.
